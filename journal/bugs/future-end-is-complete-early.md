# A replay with a future end was complete at once

**Found by** a model-run tester, on real processes.

**Symptom.** No publisher ran when the replay began, and one started before its `--to`. The replay exited with 0, and a later one had more packets.

**Cause.** Only an open epoch could raise a doubt. But a range cannot be complete before its end has come.

**Fix.** Unless a selected epoch has passed `--to`, the survey waits for that time, and for the 2 s in which a publisher that has just started reaches the archives. An end beyond `--timeout` gives status 4.
In the case that showed it, both replays now have the same 391 packets.

**Tests.** `ReplayCompleteness.AFutureEndIncludesAPublisherThatStartsJustBeforeIt`, `AnEndBeyondTheTimeoutIsIncompleteWithoutAPublisher`. Three tests and the selection model had expected a complete replay
of a range that ended in the future. They keep their selections, and now let that time pass first.

**Cost.** `--to now` takes 2 s longer while no publisher runs. A script that passes a distant `--to` gets status 4, as it did beside a running publisher.
