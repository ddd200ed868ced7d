# Status and alerts stayed quiet during faults

**Found by** the independent records test (model-run). `status` was `on_air` while nothing was saved, and exited with 0 in `at_risk`. One off-air feed
suppressed FeedrelayUnhealthy for a whole site.

**Cause.** Only connected publishers had a save lag. Warnings counted as healthy. The alert excused an instance, not a problem.

**Fix.** A feed on air without a publisher at any archive is a problem. Only `on_air` exits with 0. The alert compares the new `feedrelay_problems`
with the number of off-air feeds.

**Test.** `AFeedThatNoArchiveSavesIsAProblem`, `tests/e2e/alerts_test.yml`.

**Cost.** Scripts that call `status` now see 1 for warnings, such as a draining node or a lossy path.
