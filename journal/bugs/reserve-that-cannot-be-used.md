# The failover reserve counted room that no subscriber could use

- **Found by:** the independent admission test (model-run).
- **How it showed:** one edge crash in a region within its budget left subscribers without packets: with feeds of 35 Mbit/s on edges of 200 Mbit/s, while
  the other edge was draining, and after a restart of the gateways while a third edge had long been down.
- **Cause:** the budget was a sum of rates, but an edge takes whole subscriptions. Directories counted a draining edge and named it to nobody. A new gateway
  counted an edge that it had never heard as just failed.
- **Fix:** an edge below 80% takes one more failover, up to 90% of its uplink. The budget is at most the load at which a subscription can first fit on no surviving edge, given the largest bitrate in use and the bitrates'
  greatest common divisor. Draining edges are named last. An edge counts once it has reported.
- **Tests:** `Reserve.*` in `tests/admission/shortage_test.cpp`.
- **Cost:** if a feed exceeds 5% of an edge's uplink, a failover can fill the edge to 90%. If it exceeds 10%, the region may admit less than 80%. A gateway that restarts
  within two minutes of an edge's failure keeps a second reserve early.
