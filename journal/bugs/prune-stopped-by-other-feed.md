# One feed's listing problem stopped `prune` for all feeds

**Found by** the independent operator test (model-run), by reading.

**How it showed.** If the retention limit lay among packets of one feed that no reachable archive held, `prune` deleted nothing, even if `--feeds` excluded that feed.

**Cause.** Its first step lists all feeds as one deletion, which any problem fails.

**Fix.** That listing names such feeds instead. Each selected one is then tried alone, and fails alone.

**Test.** `Deleting.ASurveyOfAllFeedsNamesAFeedWhoseTimeItCannotLocate`.

**Cost.** None.
