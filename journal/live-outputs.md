# Changing outputs while on air

## Problem

A site's outputs were fixed at its start, so adding a feed meant a restart that took every output off the air. A switch must
keep the decoder's connection, and each feed has its own thread, so an open output has to pass from one thread to another at a
keyframe's slot, without making either wait.

## Where the previous feed ends

| Option | Verdict |
|---|---|
| The next feed takes the output at its keyframe, under a lock | Not built. It cuts a picture of a constant-rate stream nearly always, and a preempted holder of the lock delays the other feed's outputs |
| The previous feed finishes its picture, and the keyframe waits | Not built. A large picture takes longer than the 20 ms that a release may be late |
| Shorten the last datagram to its last whole picture, as the publisher does between encoders | Not built. A subscriber's datagrams equal the source's |
| **Look ahead in both feeds** | Chosen. A subscriber holds each packet for most of the delay, so the next feed announces its keyframe's slot 0.6 s ahead, and the previous one stops at its last picture boundary before that |

The two threads share one atomic slot and one atomic flag. If the previous thread is late, the keyframe waits in the ordinary
queue of a blocked output, and becomes a gap up to the next keyframe only after its deadline. A switch can be cancelled until it is
announced; a later change waits for it.

The window of 0.6 s is for streams whose datagrams ignore pictures. With seven TS packets to a datagram, one picture in seven starts
one, so 30 pictures have none with a computed probability of 1%. ffmpeg starts a datagram with every picture, and the pause is then
about one picture.

## Other decisions

- **An output is identified by its URL, not by its name.** Otherwise a renamed listener would have to bind a port that it still holds.
- **Make before break deadlocks at a subscription limit**: the next feed is refused until the previous one ends. Only that refusal ends the
  previous feed early. One for capacity does not, since the output could then stay dark through a surge.
- **RTP numbers continue across a switch.** ffmpeg discards up to 32,768 packets after a step back, which half of all switches would be. That gives up identical datagrams on two subscribers.
- **HTTP changes are written to the file.** Kept in memory, the next SIGHUP or restart would undo them silently. For the same reason a request fails while the file has edits that are not in force.
- **An empty file is rejected.** The first version took it as a list without outputs, so a failed export would have taken the whole site off the air.
- **A file that is added again is continued.** Opening it as at the start would have truncated the first half's recording.

**Tests.** `tests/e2e/test_live_outputs.py`, and `DestinationTest` for stalls during the handover.
