# Replay left out or repeated saved packets, and exited with 0

**Found by** the independent venue and storage tests (model-run), in nine forms. One more was known from reading.

**How it showed.** After a publisher returned in its old epoch, replay dropped all that it aired afterwards: 7,241 saved packets in a 40 s
run, without a bound. A clock step back after an outage hid 1,683 packets and reordered 1,317. A standby whose clock was 2 s behind, or whose
input was 100 ms earlier, cost 749 and 37 packets. A successor whose input had a hole hid the packets that only the replaced publisher had. A
refused publisher's input was returned while the active one's encoder was silent. `--keyframe` searched each epoch by itself, so after a
seamless takeover it started within a group of pictures, or skipped 87 packets.

**Cause.** Replay subtracted one epoch's air time from another's timestamps. The two come from different clocks, and air time says nothing
about the payloads that the epoch on air really had.

**Fix.** A saved packet is left out only on proof.

- `StreamMerger` reads concurrent epochs side by side, with 10 s of each in memory, and aligns them by payloads that are unique in both.
  Each payload is returned once. A packet that did not air is dropped only between two packets of another stream that did.
- `EpochTimeline` orders epochs by their cuts and by the predecessor that the spool records. Publishers also record their clock's lead over
  each node. Two epochs are shifted by the least difference on which all common nodes agree, so right clocks are never disturbed.
- A replaced epoch's own air time does not count while its successors have any, and counts again afterwards.

| Option | Why not |
|---|---|
| Keep the subtraction, and add a condition for each form | The cause stays: no timestamp shows a hole in the successor's input |
| Compare payloads only at the borders | The same |
| Compare all epochs that are close in time | A file that is published twice would be replayed once |
| Accept any one equal payload as proof of the same stream | Two encoders with equal settings emit equal tables. The next unique payload must be equal too |

The first version cut a replaced epoch's earlier replacements away when it was cut a second time. The model test found that in 7 of 40 seeds.

The independent test of this fix (model-run) found that it reordered constant-rate streams, dropped passes of a looped clip, and dropped
stuffing at a seamless cut. A payload counted as unique within the window, although it had occurred just before it. It now has to be unique near
its expected time, among past packets too. A seamless cut aligns two epochs by sequence numbers, and an offset that equals a loop's period is no match.

**Tests.** `RepeatingStream` and `RecurringPayloads` cover those streams. `ReplayModelTest` compares replays with a model over takeovers, returns, clock steps, restarts, outages and deletions.
`StreamMerger.*` has the cases of the two filters that it replaces. `ReplayCompleteness.TheKeyframeMayLieInTheReplacedEpoch` and
`ARefusedPublisherIsLeftOutWhileTheActiveOnesEncoderIsSilent` cover the rest.

**Cost.** Replay also fetches the saved packets that it then leaves out, and holds up to 87 MB more for each concurrent epoch, of at most eight.

**Left alone.** Archives still decline a replaced publisher's unsaved backlog by time and count. If the successor's input had a hole, those
payloads are never saved.
