# A deletion erased spooled payloads after `--to`

**Found by** reading.

**Symptom.** A replaced publisher's input had lacked 20 datagrams since the cut, and its successor's lacked 40 directly after `--to`. The only copies of 20 of those were erased.

**Cause.** The order by distance from the cut ended 20 packets late. Only its start had been moved in among the payloads that digests name.

**Fix.** It ends before the last 1,024 named payloads, or directly after the last one that recurs. Where digests cannot name all copies, `delete` warns, and does not print "deleted".

**Test.** `DeletionOfSpooledCopies.KeepsLaterPayloadsAfterALossInBothInputs`.

**Cost.** Copies can remain if the successor has lacked 1,024 datagrams more than the other input, instead of 2,048. Among recurring payloads the distance from the cut still decides.

## The 112 payloads before `--from`

Two independent tests (model-run) reported that `delete` erases 112 payloads before `--from` if the standby's input is 0.3 s earlier and has a dropout there. They are selected. On real processes:

| Replay | Spool saved, no deletion | After the deletion |
|---|---|---|
| Up to `--from` | 0-5287 | 0-5287 |
| The selection | 5288-6524 | None |

Payloads 5288 to 5399 never aired, and their only timestamps are in the range. The result is the same if the spool is saved before the command. The tests had taken the selection from a replay that lacked the spool.
