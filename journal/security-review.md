# Security review

This is a model's review, by one that had written none of the code. It took about 35 minutes and is not an audit.

## Problem

The handshake had been tested against forged and corrupted datagrams. Nobody had checked the link layer against a peer
that holds a valid certificate and sends impossible values.

## What was read

The handshake, key handling, certificates, tickets, the link layer, `src/feed` and most of `src/node` in full. Of the
other modules, the code that takes a peer's input or starts threads: admission control, the directory, link state, the
archive's sessions and bulk protocol, log recovery, the SRT, RIST, UDP and MPEG-TS inputs, telemetry and the admin
server. The edge selector, the replay client, the saver, replica comparison and the segment log's write path were not
read. No defect was found in the handshake, the nonces, the certificates or the tickets' signatures.

## Findings that are fixed

The tests are in `tests/transport/link_guard_test.cpp` and `tests/node/relay_guard_test.cpp`. Those of the first ten
rows were seen to fail before the fix.

| Peer | Input | Effect | Fix |
|---|---|---|---|
| Publisher | A feed name of 1,299 bytes | The ingest echoed it in an oversized report and aborted | Reject names above 64 bytes |
| Publisher | A clock offset near the codec's limit | The relay sent messages that cannot be decoded, and they carry other feeds too | Ignore that epoch |
| Publisher | Descending sequence numbers | Packets never expired | Timestamps must not decrease |
| Publisher | A clock that stops or falls back | Packets never expired, and the epoch stayed the newest after its successor started | Discard the epoch's packets after a setback of 2 s |
| Publisher | Empty packets | A 10 Mbit/s feed demanded 71 Gbit/s of shared links | Count headers only of real traffic |
| Publisher | Many epochs on one connection | Each costs every subscriber a message | One epoch per connection |
| Publisher | The epoch ID of a feed whose name has the same 15-bit hash | Valid for both feeds, in every epoch. About 6% of networks with 64 feeds have such a pair | Hash the random bits too |
| Subscriber | A loss range up to a position that it only claimed | Two million loop iterations per report | Clip ranges to the ring |
| Subscriber | A huge reserve or round trip | Its feed was scheduled as if nearly due, for all subscribers and upstream | At most 500 ms |
| Subscriber | Repeated entries in a report | Work beyond the report rate limit | One feed, three epochs |
| Publisher | A hole of a million sequence numbers | A loop over the hole for each subscriber | The hole ends the batch |
| Publisher | Malformed messages | Not counted | Counted |
| Client | A flood of admission messages | Unbounded queue to worker 0 | 500 a second |

Rejecting a whole message for an impossible epoch would have been simpler, but relays forward epochs, so one publisher
could then have silenced the other feeds in the same message.

The fix for clock setbacks introduced a hang: the ring was cleared, but `sendable_end` stayed far above the next
packet. The new receiver fuzzer found it in under two minutes.

Findings that are not fixed are under "Known limits" in `docs/security.md`: repair claims, the publisher's rate, archive
quotas and removed nodes. A subscriber's CPU cost is bounded only by the 2,000 reports a second; the worst case was not
measured.

## Assumptions about other software

| Assumption | Checked against | Result |
|---|---|---|
| A verify callback that returns 0 fails the handshake at both ends | OpenSSL 3.0 manual | Holds with `SSL_VERIFY_PEER` |
| Reuseport indexes follow the order of `bind` | socket(7) | Holds |
| 64 segments fit a GSO send | `UDP_MAX_SEGMENTS` | Holds |
| The stream ID in the listen callback is terminated and never null | libsrt 1.5.1 source | Holds |
| A received message's `srctime` is its due time; `srt_cleanup` is reference counted | libsrt 1.5.1 source | Holds |
| Key sizes, the read function's result, the FIFO size before start, and refusal of plaintext when a secret is set | A librist mirror whose last tag is 0.2.6; Debian has 0.2.7 | Holds |

`epoll_pwait2` needs Linux 5.11, which the installation guide now says.

## Sanitizers

ThreadSanitizer ran the threaded unit tests and 30 end-to-end tests of relays with several workers, archives, reloads
and restarts. It reported no race between our own accesses. Every process did report one at exit, through a reference
count inside libspdlog, so the logger is now destroyed after its thread is joined. Reports that involve libsrt or
librist, which are not instrumented, are suppressed in the media tests; that also hides any race in our callbacks from
them. The test of a client whose port changes had a gap once, on an overloaded host, and passed when run alone. The
cause is unknown.

The simulator's tests raised no ASan or UBSan report in three runs on three revisions. In each of the first two, one
scenario missed packets (`duplicates-on-narrow-path`, then random seed 34); both passed on later revisions.

## Fuzzing

Each fuzzer ran for 600 s in the `asan` preset, which does not trace comparisons, at idle priority on a busy host. That
gave each between 4.7 and 6.7 minutes of user CPU time.
The two link fuzzers are slow, because an input is up to 32
steps of a relay, so they deserve a longer run.

| Fuzzer | Inputs | Failures |
|---|---|---|
| `admission` | 650,816 | 0 |
| `bulk` | 893,863 | 0 |
| `certificate` | 31,288,918 | 0 |
| `codec` | 14,254,240 | 0 |
| `config` | 2,064,062 | 0 |
| `connection_datagram` | 163,833,580 | 0 |
| `endpoint` | 54,934 | 0 |
| `link_receiver` | 62,035 | 0 |
| `link_sender` | 37,377 | 0 |
| `packet` | 65,600,839 | 0 |
| `rtp` | 3,064,070 | 0 |
| `scenario` | 2,351,498 | 0 |
| `segment` | 1,784,808 | 0 |
| `telemetry` | 277,397 | 0 |
| `ts` | 992,730 | 0 |
| `url` | 10,558,987 | 0 |

## Second review: the changes since `2641e3d`

Again a model's review, by one that had written none of this code, and not an audit. The claim ledger is its own work, and had no review.

Read in full: resumption and tokens, both ends of the handshake, the connection's frames, datagram parts, version refusal, certificates
with the new grant fields, revocation and its files, grant records, deletion orders, admission control and the admin server. Read in part:
the archive's sessions and fetch limits, and the recording of delivery reports. The media parsers, the standby's messages and the
spool's files were fuzzed and not read. No defect was found in the handshake, the tokens or the signatures.

| Finding | Found by | Result |
|---|---|---|
| An entry signed where the grant's record was missing outranked every later one signed where it was present. `suspend` or `resume` then did nothing | Reading | Fixed: an entry keeps its predecessor's node flag |
| A bitrate near the codec's limit, from a node, caused an undefined conversion in a client | `relay_peer` | Fixed: a feed bounds its parameters |
| A jump of a publisher's sequence numbers caused an undefined conversion in the reported backlog | `link_receiver` | Fixed: the backlog is at most what is held. The input is a seed |
| Collected tickets lifted the subscription limit and the budget | Known | Fixed; see [admission.md](admission.md#tickets-outside-the-budget) |
| A revoked ticket got a burst of 2.5 s of the feed from each edge every 8 s | Real processes, after the first fix | Fixed: an edge remembers it for a ticket's life |
| The limit on new delivery records is per connection | Reading | Open, under "Known limits" |
| A client's invalid deletion order costs an archive one signature check, without a rate limit | Reading | Open. The cost was not measured |

Four targets are new: `frame`, `relay_peer`, `archive_peer` and `key_files`. The two peer targets put a proxy with both ends' credentials
into a real connection, since random bytes never get past a protocol's first exchange. Five others now also cover the spool's files, record
files, RIST options, SRT stream IDs, the RTP merger and the encoder switch. What libsrt, librist and libmicrohttpd parse has no target, and
neither has the JSON that `feedrelay status` fetches.

Each target ran for 600 s in the `fuzz` preset, at low priority on a busy host that paused it for an unmeasured part of that time. Eleven ran
on `70e51b2`, and the others on `752e3dd`. `endpoint`, `link_receiver` and `relay_peer` had a second run, for `link_receiver` with its fix. The
two peer targets run whole nodes, so their counts are small and they deserve hours.

`endpoint` expected a connection to end within 30 s. Dropping acknowledgements keeps a revocation frame repeating, and with it the connection
alive. The target now stops disturbing the network after 12 s, and keeps its 30 s.

| Fuzzer | Inputs | Failures |
|---|---|---|
| `admission` | 761,481 | 0 |
| `archive_peer` | 15,721 | 0 |
| `bulk` | 1,068,029 | 0 |
| `certificate` | 24,869,570 | 0 |
| `codec` | 10,343,132 | 0 |
| `config` | 3,416,350 | 0 |
| `connection_datagram` | 157,384,004 | 0 |
| `datagram_parts` | 6,492,174 | 0 |
| `endpoint` | 104,179 | 1, in the target itself |
| `frame` | 23,024 | 0 |
| `key_files` | 855,208 | 0 |
| `link_receiver` | 497,737 | 1 |
| `link_sender` | 87,214 | 0 |
| `media_bundles` | 28,689,579 | 0 |
| `packet` | 52,579,486 | 0 |
| `parity` | 1,256,789 | 0 |
| `records` | 460,884 | 0 |
| `relay_peer` | 11,297 | 1, in a trial before these runs |
| `rtp` | 56,614 | 0 |
| `scenario` | 2,402,023 | 0 |
| `segment` | 955,799 | 0 |
| `tag_lists` | 561,617 | 0 |
| `telemetry` | 191,759 | 0 |
| `ts` | 925,648 | 0 |
| `url` | 3,324,389 | 0 |
