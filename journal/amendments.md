# Changing rights on air

## Problem

Rights were fixed in the certificate. Extra time meant a new profile for each broadcaster, and a reload by each of them,
before the old one expired. A holder with ten matches needed ten profiles.

## Where the rights live

The options were compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| Nodes push a renewed certificate to the client | The client has to be online, and has to cooperate to lose a right |
| Windows in the certificate, amendments for changes | Two mechanisms. Ten windows take 250 of a resumption token's 440 bytes, so larger holders would lose their tickets |
| Amendments by name | A name has certificates for several regions, or for SRT and a profile, with different rights |
| Amendments as differences | A node would need all of them, in order |
| One signed entry with all rights of one serial (chosen) | |

Consequences that were not planned at first:

- A client can no longer judge its own expiry, because it may lack the amendment that postpones it.
- `forbidden` used to be final from one gateway. One that had missed an amendment would have ended a running subscription at a failover.
- Suspending a subscription between two windows would have billed the days between them as an outage of the network. The
  subscription ends instead, and a successor waits.
- A listing has one start time throughout the replay code. A replay is therefore confined to one period, and says so.

## Distributing an import

2,000 holders with ten windows each are 0.6 MB for each of 1,000 nodes. An edge has four gateways, and a gateway 318 edges.
The figures are from the disabled test of `tests/lab/simulate/import_test.cpp`.

| Design | Result |
|---|---|
| The revocations' own rounds: 32 frames, and back to one after any loss | Not run. By arithmetic at least 62 round trips across an ocean, and each edge would get four copies and send up to four back |
| Push with a sliding window. The receiver names one source at a time, and a sender has 48 slots | Passed with 30 nodes and 200 holders, in 2.3 s. At full size 222 of 954 edges were complete after 10 s, and the slowest had 197 entries |
| Offer IDs, and send what is requested (chosen) | Every node after 6.8 s. Each entry reaches a node once |

The wrong guess was that a node's source would be a fast one. A gateway that was itself being fed slowly kept its edges, and a
sender that took over began with entries that the node already had, which looked like an echo and paused it. The small test
showed none of this. A request for each entry needs no notion of a source, and repairs loss by offering again.

One signature for the whole import would save each node 2,000 checks, about 0.3 s of CPU time. It was not built: a
superseded part of a batch could never be dropped.

## Spreadsheets

143 variants of two sample files (encodings, delimiters, title rows, date and number formats) gave no silent misreading. The
only ordinary form that is rejected is a priority in exponent notation. Times without a zone are refused and not taken as UTC, because a
window that is two hours off takes a broadcaster off the air in the second half.
