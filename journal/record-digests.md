# Copying only the records that a peer lacks

**Problem.** A gateway's restart gives its ledger a new ID, so every peer copied all of it again, oldest first, at 16 datagrams per round trip. With 240,000 records and
150 ms, other regions were `unknown` for over 90 s (model-run).

| Option | Verdict |
|---|---|
| Current records first | An archive concludes from a region's activity that it has all earlier records. Another order would make incomplete reports look complete |
| Omit what ended before the last synchronization | A restored spool, or a subscriber's late account, has old records that the peer lacks |
| Digests by period (chosen) | Keeps the order, and omits only what the requester has |

Each ledger keeps the XOR of the hashes of its finished records for each 10 minutes of their starts. While a requester has a backlog, it appends the newest 150 to its
`ChangeRequest`, and the sender skips the finished records of every period that is equal. A record that can grow in place is always sent.

**Result.** In the same case, on two cores, a gap of 5 s after the restart showed at the three leaders after 1, 2 and 8 s. They were current after 2 and 9 s, and the
restarted one after 19 s. One run.

**Cost.** Up to 750 bytes in each request of a backlog, and two hashes for each merge. Two different periods have equal digests with a probability of 2^-32. A peer of 0.3.0
sends and gets everything. A restarted gateway still has to copy the whole ledger, from its own region if a peer there has it.

**Tests.** `ReplicatorTest`.
