# A site suspended feeds for stalls that no suspension shortens

**Found by** the run on 255 machines, where it cost 18.7 of the 25 million missed packets, and traced by a model-run review.

**Cause.** `HostBudget` inferred a lack of CPU time from late wake-ups alone. It recognized a hypervisor's stalls only at a limit of one feed, and only if they had one length. Each suspension then cost a second and the wait for a keyframe.

**Fix.** A stall counts only while the site's cores are 85% busy or stolen, or while its control group is being throttled. The group's `nr_throttled` says that directly. The group's CPU time does not: cgroup v1 hosts that mount `cpuacct` apart from `cpu` have no such file beside the quota.

| | Before: lost; most suspended | After |
|---|---|---|
| `stalling-site`, 6 seeds, 3,540,534 packets | 33.5%; 82 to 96% | 2.9%; nobody |
| A real `subscribe` with six feeds, stopped for 14% of 20 s | 18.5 and 55.6% in the review's two runs | 5.5%; nobody, in one run |
| `site-short-of-cpu`, 16 seeds, 5,474,446 packets | 14,855 missed, 1,262,698 suspended | 21,987 and 1,153,194 |

**Cost.** The last row: a true shortage is seen up to 250 ms later, and the feeds return sooner. A host that other programs keep over 85% busy behaves as before.

**Tests.** `StallsOfAHostWithIdleCpuTimeLimitNothing`, `regressions/stalling-site.toml` and `CountsThrottledPeriodsWithoutTheAccountingController`. The last one uses copies of the kernel's files. No real control group was tried.
