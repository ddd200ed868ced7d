# A gateway's search on narrow paths passed over the healthy route

**Found by** `flapping-gateway-on-narrow-paths/1000000`, `one-narrow-detour-left`, and seeds 35 and 57 of `one-chain-narrow` (K-72 and K-74, model-run).

**Invariant.** A late feed does not stay on a source that delivers nothing beside a healthy one that it could know of.

| Trace | Fix | Test in `LateSearchTest` |
|---|---|---|
| The offer of a flapping gateway alternated between failing and healthy. Each recovery restarted the two round trips that an upstream has for its own search, so a tested route stayed unused for 0.8 s | While packets are overdue and the feed searches, the waits count from the first fault | `AnIntermittentFaultDoesNotRestart…` |
| Each interruption of 150 ms was shorter than a failure timeout, so relays chose a flapping gateway again between them | Three that exceed `InterruptionBudget` together fail the link | `ALinkFailsBetweenInterruptions…` in `UpstreamStallTest` |
| An untested guess cost 0 for a third of the delay, as any chain that is starting does. It outranked the tested direct route | A late feed rates a guess as untested, beside a source that link state prefers | `ATestedSourceReplacesAGuess…` |
| Narrow paths are queried only beside a failing source. A gateway on a dead detour, whose stale offer looked good, queried only other detours | A gateway whose late feed has no heartbeat queries them | `AGatewayQueriesOverNarrowPaths…` |

| Scenarios, with [the fixes for stalls](stalls-scatter-edges-over-gateways.md) | Packets checked | Before: failed; missed | After |
|---|---|---|---|
| `flapping-gateway-on-narrow-paths` with a delay of 2 s, 14 seeds, which guided the fixes | 2,138,476 | 5; 373 | 1; 1 |
| The same without the rule for three interruptions | | | 2; 14 |
| `one-chain-narrow`, seeds 10 to 69 | 4,153,469 | 2; 18,152 | 2; 11,558 |
| `one-narrow-detour-left`, 6 seeds | 129,599 | 4; 2,196 | 5; 1,743 |

The last two rows are within the noise. The traces no longer show those defects, but the rate of failures has not fallen.

**What failed.** The system is chaotic here: one scenario misses 3 or 1,000 packets with different seeds, so three seeds show only large effects.

| Attempt | Result |
|---|---|
| Querying narrow paths for every late feed, and the first gateway of each region in every search | 30 scenarios of `narrow-paths` with impaired gateways and a delay of 1.9 s missed 3,288 packets, against 56. Two of them also miss that many with other seeds and no change. Three seeds of `one-narrow-detour-left` missed only 24, so this deserves a larger comparison |
| A gateway at the venue offers a failing chain for one delay if all its links are flawed | No gain in those 30, or in six with 25 to 30% loss. Bursts of 40 packets leave its links looking healthy for a second |
| Any tested source replaces a guess | In `narrow-paths` 4, gateways left the direct route for a detour just before it delivered: 799 packets. The table above is of this version |
| The oldest hole counts against a link with a backlog | `narrow-paths` 7100008: 486 packets against 701, and all five seeds fail either way |
| Loss counts on a narrow link with a backlog if there is no queue | 1,240 packets against 881 in six runs |

**Still open.** K-72 for loss and chokes: with 25 to 30% loss at a gateway, a remote peer's link to it keeps a penalty of 0 for 2 s, while
single holes take five repair rounds (`impaired-gateway-on-narrow-paths`). K-74: `one-narrow-detour-left` still misses packets, and so does
`one-chain-narrow` 57, where the replacement dies too and 1.27 times the rate cannot regain the margin.
