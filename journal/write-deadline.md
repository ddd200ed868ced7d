# Writing a packet only before its deadline

## Problem

In the [independent check](independent-check.md), a subscriber got SIGSTOP between its clock check and its send, and sent 2 packets
4.6 s late. The check was once per iteration of the event loop, and a gap's flush used the time from before decryption. The limit was
also 15 ms after the wake-up, which could itself be 18.5 ms after the slot.

## Options

Subscribers of a feed of 1,750 packets a second were stopped for 60 ms and continued for 3 to 12 ms, over and over. A UDP receiver took
kernel timestamps. The chosen variant ran beside each of the first two.

| Option | Suspensions with a late packet | Late packets |
|---|---|---|
| Before | 7 of 3,510 | 29 of 136,753; 54 more were wrongly `output_blocked` |
| A deadline from the slot, and a clock check before each send | 7 of 5,448 | 30 of 225,671 |
| **That, and a timer signal that replaces the descriptor at the deadline** | 0 of 8,960 | 0 of 361,830 |
| A SIGCONT handler | Not built. It misses preemption and the cgroup freezer | |
| A restartable sequence that ends with the system call | Not built. It needs assembly for each architecture | |

The expectation was that a check just before the send would leave a negligible window. It removed only a third of the cases.

The timer costs two system calls per write. What remains is a stall inside the send call itself, and the queues of the SRT and RIST
libraries, whose threads send on their own.
