# Subscribers kept dialling a moved edge at its old address

- **Found by:** the independent operator test (model-run).
- **How it showed:** after an edge had moved, the stop of the other edge cost each running subscriber 2 to 4 s.
- **Cause:** a pending dial of the old address made the subscriber drop the new one, and put the old one back at its timeout.
- **Fix:** a new address replaces that of every session that does not answer, and ends a pending dial.
- **Test:** `Failover.SubscribersLearnTheNewAddressOfAnEdge`.
- **Cost:** none.
