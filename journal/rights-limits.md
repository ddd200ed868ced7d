# Limits of grants and revocation that remain

Each was reviewed again by a model, as a possible bug. None was reviewed independently.

## A client that reaches only revoked nodes

No fix is possible while one healthy path must suffice for delivery. Take two runs in which a client reaches one ingest, with the same profile and the same bytes from that ingest. In the first, the other
nodes are down, and the feed must air. In the second, the operator has revoked the ingest. The client cannot tell the runs apart, so it airs in both or in neither.

Proof of freshness only moves the problem. From the authority, it needs that key online, and the network stops without it. From other nodes, revoked nodes sign for each other unless
a majority is required, and then one healthy path no longer suffices. What is possible is done: any honest node tells the client, which stores the entry; a new profile
has the list; and saving, which can wait, [waits](bugs/revoked-archives-as-sources.md).

A client's status shows how many nodes have sent their list, and the age of its newest entry. The age alone would say little, since a true list can be months old.
Test: `RevocationTest.ClientThatReachesOnlyARevokedNodeHasOneSourceOfRevocations`.

## A revoked subscriber's payload keys

It gets no more packets. If it can also capture another subscriber's link, its last two keys open at most 4 s of them (`PayloadKeys.*`, one expected to fail). None of the remedies was built:

| Option | Why not |
|---|---|
| The publisher changes the key at a revocation | It hears of it later than the edge, or never in a partition, so a window remains |
| An edge reveals a key only after its period | The period then comes out of the repair margin: 2 s of 2.5 s. Periods of 100 ms still break short delays, and need 20 times the key messages |
| Encryption for each link | Closes the window, and cuts an edge's capacity to between a third and a fifth ([measured](packet-protection.md)). The tournament would no longer fit |

## A grant without a region or venue

Only release 0.1.0 issued these. Its `--region` chose the profile's contacts, which are not signed, so no node can learn a region that the holder could not change. Its record in `grants/` has no region either. The certificate
grants every region, and nodes enforce exactly what the authority has signed. Refusing it would break the promise that those profiles keep working. `feedrelay grant` cannot issue
one today, and the operator narrows an old one by revoking it and issuing another. `grants` and `check --profile` flag such a grant.

## The threat model

| Statement | Verdict |
|---|---|
| The admin address has no authentication | It is read-only and on loopback, so a reader needs an account on a node, or the operator's choice of another address. A browser was a way around that: [fixed](bugs/dns-rebinding-reads-records.md) |
| A node can forge the feeds that it relays | Nodes are the operator's own, hold the payload keys, and can drop any packet. Signatures by the publisher would protect only against them, at an Ed25519 verification for each packet or the latency of a signed batch. The remedy for a stolen node is revocation |
| A gateway can pose as its edges | It gains nothing: it is their source, and chooses the edges that a subscriber dials. Its revocation ends its tickets and their connections |
| A publisher can send four times its declared bitrate | A variable-rate encoder needs that for keyframes and for catching up, and a tighter limit would drop a healthy feed. The sender is authenticated, its rate is in the status, and `suspend` ends it. Until then it can overload links that have less room than three times its bitrate |
| A publisher can forge another feed's packet for 2^64 hashes | A hole: [fixed](bugs/digest-collision-across-feeds.md) |
