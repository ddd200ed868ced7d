# A subscriber that returned after a day changed final totals

**Found by** a model-run tester.

**Cause.** `report` stops waiting for a silent subscription after 24 hours, and nothing stopped its subscriber from sending later.

**Fix.** A stored report is discarded once its oldest span is about to be that old. This is the likely case: a site is switched off during an outage, and is started again for the next match.

**Test.** `AStoredReportIsNotSentAfterItsTotalsAreFinal`.

**Cost.** The discarded spans are not billed. They are the last two seconds before the outage, or all that no gateway had acknowledged.

**A process that runs through the whole day** now ends its subscription 23 h 25 min after the last acknowledgement, if it has no packet to release. Its successor has no records until a gateway accepts it. So no stored report has
releases from after that day, and discarding one loses no recent totals. An earlier patch counted from the last report that an edge got, which says nothing about the gateways.
Test: `TheAccountExpiresBeforeADayWithoutAnAcknowledgement`, of the reporter only. No test runs a whole subscriber for a day.

**Still open.** A subscriber of 0.3.0. A gateway cannot simply refuse the spans: it has forgotten the subscription, and any later record of it makes the time between the two a gap.
