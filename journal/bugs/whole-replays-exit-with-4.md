# Open: two whole replays exit with 4

**Found by** a model-run tester. No fix was tried, because a wrong one would call a short replay complete.

| Case | Cause, from reading | Script in `open_bugs/` |
|---|---|---|
| A holder has a window for each match, and the publisher starts inside the second | The listing covers one period of the grant, so `may_follow_unknown_epoch` does not see the saved predecessor. The archives would have to say that they know it | `replay_of_second_window_is_incomplete` |
| The active publisher loses its main encoder and is killed 0.4 s later. The standby continues exactly, and the killed one restarts | Its [written-ahead input](waiting-input-lost-at-sigkill.md) of the backup encoder is saved, and is too short to be proven another stream | `killed_failover_makes_replay_incomplete` |

The second also followed SIGKILL in a lossy merge, in 3 of 8 runs. It is a regression of that change. It stays, because without it that input was lost when no standby had it.
