# A deletion erased spooled payloads after `--to`

**Found by** reading.

**Symptom.** A replaced publisher's input had lacked 20 datagrams since the cut, and its successor's lacked 40 directly after `--to`. The only copies of 20 of those were erased.

**Cause.** The order by distance from the cut ended 20 packets late. Only its start had been moved in among the payloads that digests name.

**Fix.** Of its last 1,024 packets, it erases only those with the digest of a selected payload. A feed that has reached its limit of digests gets no such order.
Where digests cannot name all copies, `delete` warns, and does not print "deleted".

**Tests.** `DeletionOfSpooledCopies.KeepsLaterPayloadsAfterALossInBothInputs`, `DeletionAfterInputLosses`.

**Cost.** Copies can remain if the successor has lacked 1,024 datagrams more than the other input, instead of 2,048.

**Not fixed.** If the inputs' losses differ by over 1,024 datagrams, payloads in a dropout of the successor directly beside the range can still be erased (`KeepsThemAfterALongLoss`, an expected failure).
Digests for all that the offset between the inputs can reach would be 15,000 per deletion at 27.5 Mbit/s, in a manifest that is rewritten every 2 s. Without the order by distance, every offset above 0.8 s would leave copies.

## The 112 payloads before `--from`

Two independent tests (model-run) reported that `delete` erases 112 payloads before `--from` if the standby's input is 0.3 s earlier and has a dropout there. They are selected. On real processes:

| Replay | Spool saved, no deletion | After the deletion |
|---|---|---|
| Up to `--from` | 0-5287 | 0-5287 |
| The selection | 5288-6524 | None |

Payloads 5288 to 5399 never aired, and their only timestamps are in the range. The result is the same if the spool is saved before the command. The tests had taken the selection from a replay that lacked the spool.

**Fixed** by [deletion-holds.md](../deletion-holds.md): nothing is erased by its distance from a cut. `KeepsThemAfterALongLoss` passes.
