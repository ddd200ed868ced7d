# Wrong totals that no node can observe

Model-run testers found these. All stay open.

**A piped encoder's crash counts as off air.** ffmpeg was killed in one run, and ended by `-t 2` in another. The first output was a prefix of the second, and both ended at a TS packet's boundary. The publisher is not the encoder's parent, so
it gets no exit status. Taking every end of a pipe for a failure would give each `ffmpeg | feedrelay publish` an endless `venue` gap. The manual now says how to keep the pipe open.

**A killed subscriber is billed without its last 2 s.** Kills at any two moments between two reports look the same to every node. The edge knows what the subscriber had received, which is a delay ahead of its releases, and not what the output took. The time is billed as `unreported`. A counter in a mapped file would let a
restart on the same host supply the rest. It was not built, and would not help a subscriber that never restarts, as in the test.

**A suspension that lasts until the window's end has no `gap` event.** The event needs the last sequence number. A suspended subscription pulls nothing, offers have only slots, and its edge may not carry the feed. A pull in the window's last seconds
would supply it, but makes edges that are short of capacity fetch further feeds, at the expense of the subscriptions that they serve. It was not tried. The subscriber now [names the open range](suspension-gap-never-reported.md).

**Records that only a lost disk had.** [That looks like any crash](../unarchived-records.md). `ASubscriptionThatOnlyALostDiskHadIsBilledOrMakesTheReportIncomplete` is expected to fail.

**A paused leader, and a second gateway that is cut off.** In a region without ingests or archives, that gateway hears nobody, exactly as if the edges were cut off. [One of the two](paused-leader-blames-holder.md) gets the wrong cause. Elsewhere the other
nodes' heartbeats could decide it, which was not built.
