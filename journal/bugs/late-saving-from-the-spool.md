# Saving from the spool took over 5 s

**Found by** the independent storage test (model-run).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| 11 to 13 s with 60% loss on the live path | One request per hole, and an offer named only the oldest 256 holes | A request covers all holes within 1,024 packets. An offer merges its closest ranges | `Saving.FillsManyShortHolesOfAFastFeedWithinFiveSeconds` |
| 7 to 8 s after a publisher's SIGKILL | The dead session kept its requested ranges for 6 s | A source that is silent for 1 s loses them | `Saving.AKilledPublishersRequestsDoNotDelayItsSuccessor` |

**Cost.** A source that pauses for over 1 s may send packets that another has sent meanwhile.
