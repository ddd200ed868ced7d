# Payloads repeated if a standby failed just after its takeover

**Found by** sweep seed 4000350 (model-run). 0.2.0 has it too.

**Symptom.** Subscribers reported gaps up to the time of the takeover, and then released or reported the same payloads again in the next epoch.

**Cause.** Only a standby's link tells the relays of its cut. It failed before that, but its requests had made the next publisher cut the standby's epoch.
No relay knew that epoch, so nothing cut the first one.

**Fix.** A publisher's requests and the ingests' views carry its cut. If no gateway has reported its epoch, the successor announces that cut beside its own
(`EpochInfo::inherited_cut`). Stored formats are unchanged.

Of 150 simulations in which the standby fails within 120 ms of its takeover, 26 repeated payloads or gaps, and now none does.

**Test.** The regression `standby-dies-at-its-takeover`.

**Limits.** A replaced publisher observes for 600 ms before it takes over again, so with a delay of 1 s both faults together still cause a gap. Only one cut is inherited.
