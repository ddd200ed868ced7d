# Senders and receivers at one endpoint

Runs with real tools showed that inputs mixed two encoders, RTP dropped 500 ms after a sequence restart, a ninth SRT
decoder evicted the first, later decoders started in mid-picture, and wildcard listeners replied from the wrong address.
The invariant now: **a peer that makes progress is never displaced or mixed with another**, and progress is measured at
arrival, never at release, which depends on the latency. The options below were compared by reading the sources of libsrt
1.5.1 and librist 0.2.7; only the chosen ones were built.

## Which sender

| Option | Verdict |
|---|---|
| The newest sender wins at once (RTP before) | Two encoders alternate with every packet |
| Drop others until the first has been silent for 500 ms | Every restart with a new port or SSRC loses up to 500 ms |
| Queue others; discard the queue when the first sends, and release it with its timestamps when it does not | Chosen. Lossless, and costs up to 500 ms of repair time once |

Two adjacent wrong RTP numbers confirm each other, and the real stream then looked like stragglers for 500 ms: 249 of 1,000 packets
were lost. Stragglers therefore wait too, and are followed if nothing else arrives.

RTP's sequence numbers follow the same idea with the reorder timeout: packets that do not continue the sequence wait as a
possible next run. RFC 3550's probation would drop the first of them. A hash of each released packet tells a late run of
duplicates from a restart.

## Wildcard listeners

Neither library uses `IP_PKTINFO`.

| Option | Verdict |
|---|---|
| Bind each interface address | Misses addresses that are added later or routed locally |
| Proxy all datagrams | Right, but two more system calls for each packet |
| Bind each interface address, and watch the wildcard for others | Chosen. No cost per packet; the first call to a new address takes one handshake retransmission |

## RIST decoders

A listening librist sender writes to all its callers, and has no call that suspends one. So the listening output is the
one place with a proxy: each decoder gets a calling sender of its own. The cost is that a decoder whose NAT changes its
port counts as new, and waits for a keyframe.

## What the libraries do not tell

- libsrt checks the passphrase after the listen callback. A socket that passed the callback and is closed before
  `srt_accept` is the only evidence outside its log. librist has only its log.
- `pktSndDropTotal` of libsrt 1.5.1 counts drop events and not packets, so the count is derived from the bytes.
- librist's connection callback never reports the loss of a receiver that it calls. Its statistics count RTCP.
- Closing an SRT socket as soon as the encoder disconnects discarded a whole latency of received packets.

## What went wrong

- Polling connection states every 20 ms left a closed decoder listed, and 6 packets were reported as `output_blocked`.
  The output now checks the state at each release, and what a departed receiver refused is no gap.
