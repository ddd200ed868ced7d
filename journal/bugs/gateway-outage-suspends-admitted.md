# Open: an outage of all gateways suspends subscriptions that fit

**Found by** a model-run tester.

**How it shows.** Eight subscriptions fill two edges to 78%. After the edges have lost all gateways for 2 to 4 s, the newest are suspended as `region_full` or `edge_full`, and miss up to 2 s more than the others.
Seven outages gave 7 suspensions, and 13 at `9fda80bf`.

**Suspected cause.** An older subscriber that searches moves its primary claim to the other edge, and displaces the newest one there. It was not traced, and no fix was tried.

**Test.** `open_bugs/gateway_outage_suspends_admitted.py`, which shows it in about every second outage.
