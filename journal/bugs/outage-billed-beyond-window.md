# An outage was billed beyond the end of the holder's window

**Found by** a model-run tester: both edges crashed 0.5 s before a window's end, and the gap lasted until the subscriber was stopped.

**Cause.** A subscription ends with its window, but only an edge's refusal told the subscriber so. Its final report then replaced the record that the gateways had ended at the right time.

**Fix.** A subscriber without an edge ends the subscription by its own copy of the rights, once it has released what it holds. A successor asks the gateways, as after an expiry. With an edge, the edge still decides, so a wrong clock at the site costs nothing.

Cutting the spans at the gateways was rejected: an outage that lasts into the next window would still count the packets between the two as missed.

**Test.** `test_an_outage_is_not_billed_beyond_the_end_of_the_window`.

**Cost.** A subscriber that has missed an extension during its outage joins again at a keyframe, and the rest of that outage is not in its record.
