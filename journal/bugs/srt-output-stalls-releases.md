# SRT calls on the release thread stalled other outputs

## Found by

The independent connector test (model-run).

## Symptom

With 8 SRT decoders down, a healthy UDP output of the process missed 338 of 25,000 packets. One pulled cable stalled it for 2 s.
The gaps had the false reason `host_late`.

## Cause

The release thread called `srt_getsockstate` and `srt_send`, which take a process-wide lock. The collector of libsrt holds that
lock while it joins the threads of a closed UDP socket, and while it waits for a thread that is blocked in `sendmsg`.

## Fix

`FanOutOutput` only queues a write. A thread per output calls libsrt or librist, and gives each packet its time of release as its
timestamp, so a wait within the latency does not move it at the decoder. A packet that is still queued after the latency is
dropped and counted. The UDP sockets of SRT callers have a send timeout of 5 ms, and failed calls share one UDP socket, so other
SRT outputs do not stall either.

What the library has taken just before a suspension is still sent afterwards. See bug-late-packets-after-suspension.md.

## Test

`FanOutOutputTest`, `SrtOutput.KeepsItsUdpSocketForSuccessiveCalls`, `BlockedLink.DoesNotAffectAnotherSrtOutput`.
`test_an_srt_output_sends_no_old_packet_after_a_suspension` shows what remains, and is expected to fail.

## Cost

One run each of `bench/media/time_endpoints.py` on four cores of a shared host, before and after all fixes of the inputs and
outputs, in percent of a core. No packet was missed.

| In and out | `publish` at 35 Mbit/s | `subscribe` at 35 | `publish` at 200 | `subscribe` at 200 |
|---|---|---|---|---|
| srt | 20, then 29 | 11, then 18 | 52, then 72 | 40, then 56 |
| rist | 27, then 39 | 11, then 12 | 77, then 80 | 39, then 34 |

One thread and one copy of each packet per output. Two SRT callers of one process can no longer share a local port. A full send
buffer of libsrt gives `output_packets_dropped` instead of a gap.
