# What the network view may claim

**Problem.** Model-run use of the dashboard found statements that were false. Each was a value of one node, read as a fact about something else. The last five rows were reproduced
with `feedrelay-lab run` on three regions, with `/network` read five times a second.

| Shown | Read from | Now |
|---|---|---|
| Headroom in a region that admits nobody | The declared budget | The directory applies its own checks, and sums the edges' measured room |
| 1,198 refusals for 120 requesters; half of the queue | Counters of answers, and a maximum over gateways | Each requester has an ID, and counts once |
| "Everything on air" after a piped encoder's crash | An orderly end of the feed | A notice names the feed and who waits. No node can tell that crash from the end of a match, so it raises no alert |
| 22 of 24 subscriptions affected, at a gateway whose region was cut off; the truth was 11 | "Unreachable from here" | `unknown`, unless the feed comes from the gateway's side of the cut |
| `small_mtu` and `damped` for 4 s after a frozen gateway resumed, and four paths `down` for 4 s after a region's death | The sender's estimate, which serves its choice of a path | It counts only if the other end has answered since the fault began, and both have run for 8 s (3 s for `down`) |
| "At risk" for 0.5 to 1 s when a node opened a feed, also without any fault | No packet yet | A relay gives a new feed 2 s |
| 24 events of loss after restarts of 60 and 20 edges, and 2 after a cut of all access links | Gaps that outlast the outage by the delay | None until 5 s after those gaps' slots, unless heartbeats are lost too |
| `publisher_lost` for 16 feeds when their ingests returned | An ingest that no publisher has dialled yet | The venue stays unreachable for up to 3 s more |

One repetition on an overloaded host recorded a silent encoder at a feed's start. A sibling's late copy of an ingest's report can cause that, as a test shows, so an older report no longer replaces a
newer one. That it was the cause in that run is not proven.

After the changes, the cut-off gateway counted 11, as did all gateways after the cut. In a full region with 13 waiting requesters, the count stayed at 13 through their retries and the deaths of a gateway and of all edges.

**Counting requesters.** A sum over the gateways counts a dead gateway's queue twice for 3 s, and every requester of a region without edges once per gateway. A maximum halves the count when
a gateway is merely slow. IDs cost 5 bytes each per refresh, about 70 kB in the tenfold surge, and only while somebody watches.

**Cost.** A path's fault shows about 2 s later. A cut between the only two regions shows its paths as `unknown`, because it looks like the other region's death.

**Tests.** `RegionStatusTest`, `DeliveryViewTest`, `TelemetryTest`, `tests/e2e/test_dashboard.py`.

## After a region's restart

A restarted gateway's first message ended its region's outage, while its subscribers' records were still those from before it. For about 1 s the view said `at_risk`,
or `last_mile` if their reports came before the edges' events. Each `ChangeReply` now says whether its region's records are stale, and the view is `unknown` until they are not.
Treating all old records as silent after an outage was rejected: after a short cut, a healthy subscription's record is not renewed for up to a minute.
The first version ended the staleness 3 s after the start, and was 0.3 s early, because a copied subscription's timeout starts with the copy. **Test:** `RegionRestartTest`.
