# A reload waited for each removed feed's final report in turn

**Found by** a model-run tester. It was a regression of the acknowledged final report.

**How it showed.** A reload that removed 19 feeds at a round trip of 150 ms delayed a switch from 3.0 to 6.0 s. With edges that do not acknowledge, it took 1 s for each feed.

**Cause.** `Site::update_subscriptions` stopped and joined one receiver after another.

**Fix.** It stops all of them before it joins the first. The switch takes 3.0 s again.

**Test.** `open_bugs/removed_feeds_delay_switch.py`.

**Cost.** With edges of 0.3.0, a reload that removes feeds still takes 1 s longer.
