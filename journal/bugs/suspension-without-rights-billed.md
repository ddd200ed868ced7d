# A suspension for a lack of rights was billed as a gap

**Found by** a model-run tester.

**How it showed.** A subscription that a lower limit suspended had a growing `host` gap. One whose feed was withdrawn while a gateway was unreachable had up to 4.4 s of `network`.

**Cause.** Every suspension was a gap, although nothing is owed without rights.

**Fix.** Its span has the state of a subscription that has yet to start, with the reason. A limit that takes effect during an outage keeps that outage's cause.

**Test.** `ASuspensionForALackOfRightsIsNoGap`, which replaces a test that expected `host`.

**Cost.** The subscriber decides this, so those of 0.3.0 still report a gap.
