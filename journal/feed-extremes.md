# Very small packets and very high bitrates

## Payloads of a few bytes

Thirty-six simulations of 30 s: twelve payload sizes and ranges from 1 to 1,472 bytes, at 200, 2,500 and 20,000 packets a second. Nine failed.

| Cases | Cause | Change |
|---|---|---|
| Four, with 1 to 7 bytes at 2,500 packets a second: 104 to 897 of 301,000 packets missed, at the start | Each hop paces by the wire rate, and assumed 1,316-byte payloads until a second of the feed had arrived. With 1 byte, that is 68 times too little | When headers exceed half of the payload, the wire rate rises within the window. No packet is missed |
| Five, with 1 to 8 bytes at 20,000 packets a second: about half missed | The publisher's limit of four times the declared bitrate counts headers, and its error did not say so | The error and the manual state it, and the lab rejects such a scenario |

Counting only payload was rejected: a publisher with a feed of 27 Mbit/s could then send millions of packets a second over shared links.
A packet ring also dropped packets silently beyond 2^21, so the publisher now rejects more than 1,500,000 within one delay.

## One feed of 1 Gbit/s

The relays keep up. A keyframe has 5,700 packets with one slot, and the one thread of `subscribe` has 20 ms to decrypt and send them.
Three alternating runs of 1,337,540 packets:

| Variant | Missed | Release error, 99% | CPU time of `subscribe` |
|---|---|---|---|
| Decrypt the frame, then write it | 7,692 / 4,508 / 4,580, most of them late | 12.4 to 17.7 ms | 3.9 to 5.1 s |
| Write after every 132 packets, with a [deadline](write-deadline.md) | 12,339 / 2,241 / 0, as gaps | 9.7 to 13.8 ms | 3.4 to 4.8 s |
| **And prefetch two packets ahead** | 0 / 4,206 / 0 | 7.8 to 9.0 ms | 3.0 to 3.5 s |

Two more runs beside other load missed 6,708 and 1,752. Before these changes the send call took 40% of the process's time, about 2 µs a
packet, mostly to copy and to segment for a loopback receiver without GRO. A second thread would reorder packets, so this is a stated limit.
At 600 Mbit/s, three runs missed 0 of 802,524 packets each.

## One feed of 1.5 Gbit/s

Through the real `publish`, with frames of 2,850 packets that are not MPEG-TS. No ring or window of the network broke.

| What broke | Change | Effect |
|---|---|---|
| The publisher searched every byte for MPEG-TS sync bytes, twice: half of its time | `memchr` | 0.94 to 0.60 of a core; lost packets fell from 1,786,030 to 53,085 of 1,994,680, on five busy cores |
| The input's socket held 0.1 s | It grows to 0.5 s of the declared bitrate | Not measured alone. A test stalls the reader for 0.2 s |
| A frame had only the 18.5 ms after its slot to be written | A frame of more than 2,750 packets starts up to 10 ms early | With keyframes of 9,500 packets, 2,743 / 0 missed against 434 / 20,626. Host stalls make that inconclusive; both pass at 5,700 |
| The archives' disk could not take 1.6 GB/s | None: the benchmark uses tmpfs | |

The last run lost nothing, live or in the replay, beside 100 ordinary feeds.
