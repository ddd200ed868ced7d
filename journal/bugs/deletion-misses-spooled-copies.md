# A deletion missed spooled copies after a loss in one input

**Found by** reading, as the remainder of [an earlier fix](deleted-payloads-return-from-copies.md).

**How it showed.** A replaced publisher is cut off, and its successor's input lacks 20 datagrams. After `delete --from --to` and the saving of the backlog, a replay returned the last 20 deleted payloads.

**Cause.** The order named the copies by their distance from the cut, which the loss had changed.

**Fix.** `delete` reads the digests of the successor's packets around each time. A further order has those of the 2,048 selected payloads next to it, and archives
erase the replaced epoch's packets that match. A payload that recurs is left out, and the order covers only the times that were read, so a loop or stuffing loses nothing.

| Option | Problem |
|---|---|
| Apply the two times, shifted by the cut's offset, without sequence numbers | Jitter erases packets outside the selection, which may be only copies |
| Only the digests of the first and last payload | Either may be lost, or be erased before the other arrives |

**With an earlier input at the successor**, the offset grows after the cut, and the order by sequence numbers began too early. The independent check of the
fixes (model-run) found that. It now begins among the named payloads. That test also counted payloads as lost which the replaced publisher had stamped within
the selection and the successor lacked. Those are selected: a replay of the same times would have returned them.

**Tests.** `DeletionOfSpooledCopies.*`, `DeletionOfCopies.KeepsSpooledRepetitionsOfASelectedPayload`.

**Cost.** Manifest version 5. Such a deletion adds up to 40 kB to each manifest, so a feed gets no more digests once it has 32,768.

**Not fixed.** Copies can remain without a seamless cut, if their payloads recur, if one input has lacked over 2,048 datagrams more than the other, or beyond that limit.
