# Waiting subscribers reported false reasons

- **Found by:** the independent admission test (model-run), and the independent check on a cluster.
- **How it showed:** `region_full` from a gateway that was cut off from some edges, on every retry. `subscription_limit` long after all gateways had failed.
  `edge_unreachable` for a join that was only slow.
- **Cause:** a directory judged the region from the edges that it heard. The subscriber had one timeout, from its start, and never checked who had answered.
- **Fix:** edges tell each gateway how many edges the others hear, and one that hears fewer sends the subscriber on. The subscriber reports
  `gateway_unreachable` or `edge_unreachable` whenever those nodes have been silent, and otherwise `capacity_unconfirmed` for a slow join.
- **Tests:** `RefusalReason.*` in `tests/admission/verdict_test.cpp`.
- **Cost:** none.
