# Stalls of a virtual CPU

## Problem

All 15 packets that the independent check missed with seed 37 were due while one virtual CPU of the subscriber's machine was
stalled for 13 to 37 ms. The other subscribers of that machine were on time. Real-time priority does not help, because the
guest's scheduler sees nothing wrong.

## Options

| Option | Result |
|---|---|
| Release earlier after a stall | Not built. It tolerates 8 ms more, does nothing for the first stall, and spends the allowance for clock errors |
| A second thread that can release too | Not built. It needs a lock around the whole subscriber, which the stalled thread may hold |
| Two threads on disjoint cores that move an overdue thread to their own core | Below. `subscribe` took 52% of librist's CPU time, above the target of half |
| One such thread, which leaves the core that the watched thread sleeps on (chosen) | 43% of librist's CPU time |

Sixteen threads each woke every 2 ms and worked for 60 µs, half of them with the watchdog, all at the same time:

| Time taken by the hypervisor | Over 20 ms late without it | With it |
|---|---|---|
| Not recorded; beside a build | 0 of 94,535 | 2 of 95,457 |
| 13 to 18% | 23 of 36,383 | 2 of 36,711 |
| 22 to 38% | 714 of 80,971 | 284 of 85,622 |
| 9 to 17% | 2 of 126,679 | 0 of 126,834 |
| The same run, with one watching thread | 7 of 126,731 | 1 of 127,045 |

A thread that is running when its CPU stalls cannot be moved, and the second CPU can stall too. The first version moved running
threads all the same, which left a busy real-time thread pinned to one of two cores for 85% of the time. The watchdog wakes up
at most 100 times a second.
