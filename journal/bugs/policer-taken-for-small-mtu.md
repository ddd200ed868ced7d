# A policer was taken for a small MTU

**Found by** the independent verifier on separate machines (model-run): edges logged 3,772 false warnings, 98% of them about policed clients.

**Cause.** A policer with few tokens drops a large probe and passes a smaller one, as a small MTU does. The path then split its datagrams, which added traffic.

**Fix.** The answer to a round reports the bytes of all probes that arrived. A round lowers the limit only if they add up to the size that failed, which a policer without tokens for that size does not allow.

**Test.** `DatagramPartsTest.APolicerWithTooFewTokens…`. The run on separate machines was not repeated.

**Cost.** Each round after a failed one has 1 kB more of probes. The MTU answer has a new field.

**Random loss.** At 50% loss, five rounds in a row lacked the largest probe on one of 200 links in five seconds. A small MTU drops nothing but the large
probes, so a round that also loses a smaller one now counts a sixth. Test: `HeavyRandomLossSplitsNothing`. Cost: on a link with both a small MTU and heavy loss,
the search takes up to 25 rounds of 50 ms (`ASmallMtuIsFoundDespiteRandomLoss`).

**A policer behind a narrow link.** In namespaces, the link spaces the probes, so the policer gains tokens during a round. The large probe came first and found too few, and the
smaller ones then added up to its size. Four of eight real runs with six such clients logged the warning. The later rounds of a search now start with four large probes, which take the link for longer than the smaller ones do.
Test: `APolicerBehindANarrowLinkSplitsNothing`. Cost: 4 kB more in each of those rounds.
