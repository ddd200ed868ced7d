# The dashboard hid names and moved links

**Found by** the independent dashboard test (model-run). A failed feed's name was cut off, a 4K screen showed no feed, a focused link changed to
another holder, a name in another letter case found nothing, and a phone did not say which gateway had stopped answering.

**Cause.** The state had priority over the name, the feeds followed the paths, and a refresh reused links by position.

**Fix.** Names wrap, the feeds precede the paths, the focus follows a link's target, a lookup corrects the case of a known name, and the message
names the gateway and the age of its data.

**Test.** `tests/e2e/test_dashboard.py`.

**Cost.** The card of a failed feed may be a line higher.
