# A subscriber that returned after a day changed final totals

**Found by** a model-run tester.

**Cause.** `report` stops waiting for a silent subscription after 24 hours, and nothing stopped its subscriber from sending later.

**Fix.** A stored report is discarded once its oldest span is about to be that old. This is the likely case: a site is switched off during an outage, and is started again for the next match.

**Test.** `AStoredReportIsNotSentAfterItsTotalsAreFinal`.

**Cost.** The discarded spans are not billed. They are the last two seconds before the outage, or all that no gateway had acknowledged.

**Still open.** A process that runs through the whole day, and one of 0.3.0. [The patch](late-account-changes-final-totals.patch) ends such a subscription after 23.5 hours. It has run only in a unit test of the reporter.
A gateway cannot simply refuse the spans: it has forgotten the subscription, and any later record of it makes the time between the two a gap.
