# Marking the last PAT before a keyframe

A subscription must start at the datagram that holds the last PAT before a video keyframe, and nothing may be inserted.
The flag is part of a packet's authenticated header, so it must be known before the packet is sent. But whether a PAT is
the last one shows up to 500 ms later, and every millisecond of waiting is lost for repair.

| Option | Verdict |
|---|---|
| Flag the keyframe's own datagram | No wait, but the decoder gets no PAT and PMT first, and skips that keyframe |
| Flag every PAT | No wait, but most starts are in the middle of a GOP |
| Send the packets behind the PAT, and hold only the PAT | Not built: every relay would take the hole for a loss and request it |
| Hold the PAT and all behind it until the next PAT or keyframe | Exact. Chosen, with the limit and the two shortcuts below |

The limit is a quarter of the delay above 500 ms, at most 500 ms and at least 1/32 of the delay. At the default delay it
covers every legal PAT interval; at 320 ms it is 10 ms.

**Prediction.** When the limit is hit, the PAT is flagged if the last keyframe interval puts the next keyframe before the
next PAT, give or take 40 ms. A wrong flag starts a decoder one PAT early, and it discards a few frames. A missing flag
costs a whole GOP. So the tolerance errs towards flagging.

**Aligned multiplexers.** After three keyframes that each directly follow a PAT, a PAT is released as soon as another kind
of picture starts. One counterexample turns this off for good.

Measured in virtual time on 60 s of x264 at 50 frames/s with a keyframe every second. The sparse PATs were made by turning
the others into null packets. "Exact" compares with an unlimited hold; the mean hold is over the last 45 s.

| PATs | Limit ms | Exact flags | Extra flags | Mean hold ms |
|---|---|---|---|---|
| ffmpeg's: every 100 ms and before each keyframe | 500 | 60 of 60 | 0 | 0.1 |
| | 10 | 60 of 60 | 1 | 0.1 |
| About every 80 ms | 500 | 60 of 60 | 0 | 40 |
| | 10 | 59 of 60 | 40 | 0.9 |
| About every 460 ms | 500 | 61 of 61 | 0 | 157 |
| | 125 | 61 of 61 | 3 | 16 |
| | 10 | 60 of 61 | 3 | 0.2 |

x264 with intra refresh, x264 with open GOPs and x265 each gave 60 flags, where ffprobe counts 60 keyframes.

**The PMT.** Broadcast encoders repeat the PAT and the PMT on separate timers. The last PAT before a keyframe then often
has its PMT after that keyframe, and a demultiplexer discards the whole GOP. So there are two candidates: the last PAT,
and the last one that a whole PMT has followed. A keyframe marks the second. The hold grows by the PMT's lag, and the
prediction's window runs from a candidate's PMT to the next PAT's PMT. A stream with PES packets waits 5.5 s for its
first PAT, where 500 ms used to start a waiting subscriber without tables.

## Several programs

The marker followed the program whose PMT arrived first, so the start points depended on when the publisher started (model-run test). It now takes the PAT's order, and passes over a
program whose video is absent. A program counts as present until shown otherwise: waiting for its first packet would discard its PMT, and with it the first keyframe of a file.

TSDuck's `test-010.ts` released nothing. The guess was an absent first program. In fact its only three keyframes precede the first PAT that is followed by their PMT, so it has no
start point, and `publish` now says so with `no_start_point`.

## What went wrong

- The first version trusted anything with sync bytes 188 apart. The benchmark's payloads have a constant byte at every
  fourth offset, so about one in a hundred looked like MPEG-TS with random PCRs, and a pipe input fell 800 ms behind. A
  chunk without sync now restores the declared rate, and a PAT must have a PAT's section header.
- A stream counted as having no tables after 1 s without a PAT. That made false start points after an encoder's pause,
  and in streams that have a PAT only before each keyframe. It now takes 5.5 s, and a pause restarts the timeouts.
- ffmpeg's default datagram is 1,472 bytes, which is no multiple of 188, so packets are parsed across datagrams. That size
  also exceeds an MTU of 1,500 once our header is added, and the lab's links dropped every one. `publish` now says so;
  carrying such packets needs fragmentation in the transport, which is not built.
