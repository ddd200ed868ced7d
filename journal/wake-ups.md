# CPU time of protocol version 2

## Problem

`final-match.toml` missed 612 and 5,666 packets in two of three runs on a 32-vCPU guest, during its surge, and version 2 took 7% more
CPU time than 2641e3d. Samples per half second showed 19 busy cores before the surge, 28 at its peak and 22 after it. Of the peak, about
2.5 cores were handshakes. The first packets to be missed were the first keyframes of joiners.

## Where the regression was

A third of `tournament.toml` ran with both commits at the same time, under `perf`. Both released the same 24,554,814 packets.

| Role | 2641e3d, CPU seconds | Version 2 | Cause |
|---|---|---|---|
| Edges | 33.2 | 35.4 | More than half is the [renewal of spliced pages](spliced-page-reuse.md), in part because four slabs of small pages stayed in rotation |
| Gateways | 29.4 | 32.1 | No function above 0.7%: searches of the packet ring, offers, wake-ups of the control thread |
| Ingests | 10.9 | 11.9 | No single function |
| Publishers | 9.9 | 11.0 | The payload fingerprints for a standby are a third |
| Load generator | 26.1 | 28.3 | The duplicate filter is a third |

The range scheduler takes 0.1 to 0.3% of any role. A publisher spends 180 µs on each of its 250 wake-ups a second, where a thread
that only sleeps spends 28 µs: after a context switch, every line of code and state comes from memory.

## Changes

The first 15 s of `final-match.toml` with the surge, the path cut and the edge crashes, on an otherwise idle guest. One build ran the
variants in turn, three times. Each run checked 78.8 million packets and missed none.

| Variant | Edges | Gateways | Ingests | Publishers | Archives | All, with the lab | Access bytes per payload byte |
|---|---|---|---|---|---|---|---|
| Whole backlog for joiners | 144.5 / 87.6 / 81.7 | 76.5 / 45.7 / 42.9 | 26.4 / 15.9 / 15.0 | 38.3 / 34.2 / 32.6 | 43.3 / 30.6 / 28.9 | 453 / 331 / 312 | 1.130 to 1.133 |
| Backlog from the first keyframe | 81.4 / 84.9 / 86.6 | 43.6 / 44.8 / 45.8 | 15.4 / 15.3 / 15.5 | 33.0 / 32.9 / 33.6 | 29.5 / 29.3 / 29.7 | 314 / 320 / 324 | 1.119 to 1.122 |
| The same, fewer wake-ups | 82.6 / 83.1 / 79.8 | 40.7 / 40.4 / 39.9 | 12.6 / 12.4 / 12.1 | 30.7 / 30.5 / 29.8 | 28.4 / 28.0 / 27.3 | 306 / 303 / 295 | 1.119 to 1.121 |
| The same, but ingests at 10 ms and edges at 8 ms | 84.0 / 81.0 / 79.5 | 42.9 / 41.3 / 39.7 | 14.5 / 13.6 / 13.5 | 32.2 / 30.1 / 29.8 | 29.8 / 27.8 / 27.8 | 321 / 303 / 298 | 1.118 to 1.121 |

The very first run was the first on a new guest, and every role was slower in it.

- **The backlog before a joiner's first keyframe** is never released. Skipping it saves about 800 packets per join at 27.5 Mbit/s, all at
  the peak, and the keyframe leaves first. Its gain in CPU time over a whole run is within the noise. The edge does not decide
  alone: its estimate of the first slot is late by the time that the request has waited, so it could pass over the keyframe that is owed.
- **Fewer wake-ups** are 8 ms for gateways and archives, 16 ms for ingests, and 25 ms of slack for the timers of a publisher's saver. Each
  acts on its own role: gateways gain 10%, ingests 19%, publishers 8% and archives 5%. The release error at 99.99% was 4.0 to 4.3 ms,
  against 3.9 to 4.2. The archive's bulk thread ran at 10 ms in this series; it stays at 3 ms, because its transfers measure delay.
  Only the saver's slack was kept. With the longer intervals of the relays, `test_delivery_resumes_after_hundreds_of_send_errors`, which blocks every send
  to a relay for half of each 26 ms or so, lost 2 to 45 packets in every run; the commit before passed. The cause is not traced. Commit 85048f5 has the variant.
- Huge pages for every slab, and the shorter searches of the ring, were in all four variants. They were not timed by themselves.

## What failed

| Attempt | Result |
|---|---|
| Edges wake every 8 ms | No gain, and a release error of 4.2 to 4.9 ms |
| 20 ms of slack for a publisher's send timers | At most 4% of a publisher. Eight of 320 regression runs began to fail, most on narrow paths or uplinks |
| The heap on huge pages | +1.1 and -0.5% of all CPU time, in simultaneous runs |
| The program's code on huge pages | -0.6 and -2.3%, which is within the noise |
| Another SHA-256 | On a busy guest, 501 to 554 ns a packet in 16 lanes, 803 to 860 with the library's SSE code, and 1,107 to 1,183 with OpenSSL |
| GMAC between nodes in place of the digest | Not built. Gateways need the digest for their tag lists, so only archives would gain, about 2% of the total |
| A longer commit interval for the spool | Not built. The spool is a third of a publisher, but a SIGKILL would lose more |
| An archive that keeps references to packets until it builds a block | Not built. It saves two or three of its four or five copies, about 1% of the total |
