# At the subscription limit, a switch lost its subscription or never began

**Found by** a model-run tester.

**How it showed.** With `--max-subscriptions 1`, the first output gave up its feed for a switch, a lower output that was waiting got the subscription, and the first
stayed without packets. In a second case, a failed recording of the old feed kept the switch from beginning at all.

**Cause.** Every refused feed asks again by its own timer, and nothing reserved what the switch had given up. `make_room_for_switches` also counted failed outputs as users of the old feed.

**Fix.** While a switch awaits the subscription that it has given up, the site's other feeds that are over the limit are closed, and opened again afterwards. Failed outputs need no feed.

**Test.** `test_a_switch_at_the_subscription_limit_precedes_waiting_and_failed_outputs`.

A model-run tester of this fix found that a closed output stayed closed although the site had meanwhile got its feed for a new one. It now opens then (`open_bugs/deferred_output_misses_received_feed.py`).

**Cost.** Those outputs report `refused` once more. Another process of the same holder can still take the subscription.
