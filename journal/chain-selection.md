# A selection is one part of the chain

## Problem

Model-run testers found nine wrong answers of `--from`, `--to`, `--keyframe`, `--follow` and `delete`, most with status 0. Each option applied its own rule to each epoch's own
timestamps. Those disagree wherever two copies of a stream are seconds apart, or a clock steps. The replay model had lags of 0.3 s and no ranges, so it passed.

**Invariant.** A clip is a contiguous part of the whole feed's replay, or an event says where it is not. It has every payload that the publisher on air stamped in the range.

`ChainSelection` turns the archives' per-epoch boundaries into positions on the chain. `OutputSlice` decides on fills by their position in the output, and `KeyframeSearch` moves the
start back by reading that output. Replay, `--list`, `--follow` and `delete` use the same classes. The reporter checks each delivered packet against the chain, and emits `discontinuity` after an omission.

## Options

| Question | Option | Result |
|---|---|---|
| Where does a time lie? | Convert it to the common axis | Not built. That axis moves as epochs appear, and users see only timestamps |
| | Every saved packet with such a timestamp, and its original | Not built. A standby's recording with a lag of 30 s would make a clip of 2 s last 32 s, and a deletion too |
| | **The timestamps of the publisher on air, and all between** | Chosen. A replaced publisher counts until the takeover |
| Where is the keyframe? | Combine each epoch's last keyframe before `--from` | The old way. That keyframe can be outside the chain, or before an unsaved backlog with later ones |
| | **Read from there to the start** | Chosen. It reads one keyframe interval twice |
| Where does `--follow` end? | At the first later timestamp | The old way. It missed a second epoch's packets of the range, and vouched with the quorum of its start |
| | **List again at the end** | Chosen. The end is one listing later |

## What failed

- `delete` first erased the same contiguous part. After a clock step that includes packets which were only ever stamped outside the range; 5 of the old model's 60 seeds showed it. A deletion now erases
  only the selected timestamps of the publisher on air, their copies, and fills that never aired.
- `delete` first located a tail's copies by counting, as a replay does. That erased five later payloads. It compares payloads instead.
- `delete` first erased all between two erased fills of one recording. In one of 4,000 seeds, that included 5 s which had aired outside the range.
- The takeover's time was first taken from the common axis. An epoch's shift also has the overlap with its own successor, so clips lacked their last packets. It uses only the comparison of the clocks.
- A clip within a fill first ran on until the standby's own timestamps left the range. With an earlier copy, 40 ms became 3 s.
- The window saw exactly 30 s ahead. At a lag of 30 s, the error of the clock comparison left four packets `unordered`. It sees 31 s.
- Clocks were compared only for epochs within 20 s of each other. A successor with a lag of 30 s then had none, and a deletion missed six copies in one of 1,000 seeds.
- `--follow` ended at a packet after `--to`, although a later epoch with a slower clock had selected ones (3 of 1,500 seeds).
- `--to T` and `--from T` each took the wider of the two clocks at a takeover, and so overlapped by the lag. A single time now has one position there. Where a clock steps back they still overlap, because each has packets on both sides.
- Every `new_stream` link was first taken as a lower bound. Release 0.3.0 also writes that join for a later copy, whose payloads then came twice.

## Cost

A clip within 31 s of any saved side range reads up to 49,000 packets of context per epoch on each side of a time. For the tail before an exact link, that distance is the link's lag plus 4 s.
Before, it read 32,768, and only if the side range had selected timestamps.
`delete` reads the whole 31 s at any rate. No format or message changed.

**Test.** `SelectionModelTest` has lags from -30 to 30 s, clock steps, outdated links and dropouts, and compares random clips, listings, time shifts and deletions with the encoder's stream.

`ReplayModelTest` adds loss, reordering, batches and recordings without links. Within 0.2 s of a takeover it accepts either publisher's timestamps for a deletion, because the comparison of their clocks was up to 0.1 s off in its seeds.
Before that it requires the replaced publisher's to select, and after that it forbids it.
