# Edges with many slow feeds suspended everybody in a moderate shortage of CPU time

**Found by** runs of `join-surge.toml` on a slow host, where up to 95% of the subscriptions were suspended after the edge crash.

**How it showed.** In the simulator, edges with 500 subscriptions of 2 to 3.5 Mbit/s each, and 80% of the CPU time that they had used, delivered nothing for 10 s.
With 60% or less, they delivered nothing until the shortage ended. 0.2.0 collapses in the same way.

**Cause.** Shedding must free CPU time, and did not. A link that got no turn was sent a progress message every tick, and a padded one beside it, before any media.
With a slow feed, each costs as much as a batch, so a shed subscription cost more than a served one. The edge measured that it served less, and shed more.
Its subscribers also dialled other edges, although none had room.

**Fix.** An edge that lacks CPU time announces a longer interval and sends no padding, and the subscriber extends its timeouts and reports as rarely. A shed subscriber pauses its
search while two edges report an overload and its own names no alternative.

| `many-slow-feeds.toml` with this share of the CPU time | Suspended at most, before | After | Missed, before | After |
|---|---|---|---|---|
| 55% | 100% | 12% | 2,570 | 0 |
| 50% | 95% | 63% | 9,677 | 0 |
| 45% | 95% | 80% | 9,595 | 0 |

On real processes, 2,700 subscriptions that needed about 3.3 cores were limited to three. After 8 s, one run before the search was paused delivered 25%, and two runs after it delivered 48% and 60%.

**Tests.** `CollapseTest.SuspendedSubscriptionsLeave…` and `SearchPauseTest.AShedSubscriptionPauses…`.

**Cost.** At the default delay, the crash of an edge that is late is noticed after 0.8 s, and not 0.3 s. A subscriber that it has shed and sends nothing notices it after up to 3.3 s.

**Still open.** The first cuts are too deep, because they are measured while the edge tells the shed subscribers and denies their moves. In those real runs, delivery fell to 5% for 3 s.
With 30% of the CPU time, the messages of the waiting subscribers still take all of it. So they do on real edges that need 3.5% of a core and are throttled to 65% of that,
as the independent check of this fix (model-run) found.
