# A feed that ended in a shortage kept its site short for good

**Found by** a model-run tester. On an unlimited link with 4% loss, a later feed was suspended every 5 to 10 s, and missed 20 to 45%.

**Cause.** Only a keyframe ends a suspension, and a feed keeps its measured demand while nothing arrives. So the site went on reserving the ended feed's rate, and starved the feeds after it at every burst of loss.

**Fix.** A feed that has been pulled in full for one delay without a packet, while others arrived, needs nothing until its next packet. The tester's script then missed 0 of 5,675 packets.

**What failed.** Requiring that delay without a break: the site stops pulling the feed at each burst of loss, and the script still missed 2,055.

**Test.** `regressions/match-ends-in-site-shortage.toml`, whose seeds 1000001 and 1000002 missed 2,808 and 8,124 packets before.
