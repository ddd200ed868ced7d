# An outage of the subscriber's link made one outdated gateway's refusal final

- **Found by:** the independent rights test (model-run).
- **How it showed:** subscribers that started during a 5 s outage of their link exited with `unknown_feed`, although one of two gateways knew the feed.
- **Cause:** the other gateway's silence counted from the first dial, which included the outage.
- **Fix:** silence counts only between two refusals, and for at most one redial interval each, so an outage after the first refusal confirms nothing either.
- **Test:** `FinalRefusal.IsNotConfirmedByAnOutageOfTheSubscribersLink`.
- **Cost:** while a gateway is down, a final refusal needs at least three answers from another one.
