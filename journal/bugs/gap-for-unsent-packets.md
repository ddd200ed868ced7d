# A gap for payloads that the successor delivered

**Symptom.** A killed publisher's last heartbeat announces packets that no ingest has. A successor with the same stream joins exactly after the last one that arrived. Subscribers
still waited for the old epoch's end, reported a gap, and meanwhile missed the successor's first slots: 10 to 23 payloads in the test.

**Cause.** Only a standby's epoch has a cut. Another successor finds its position after its epoch has started, and recorded it for replay alone.

**Fix.** The successor adds the truncated range to the epoch history, which every hop already acknowledges, and a feed with such a successor applies it. The wire format is
unchanged. An optional cut in `EpochInfo` would have cost bytes in every heartbeat. The first attempt had no effect, because an ingest drops the history of foreign epochs. It now takes one truncation per link.

**Test.** `UnsentTailTest`.
