# A site stayed behind a queue that was longer than the delay

**Found by** the audit of the known issues (model-run), in the simulator.

**How it showed.** After a shortage of 5 s on an access link with a queue of 3 s, a site with eight feeds received nothing on time for half a minute and more, although the link had 1.29 times their rate.

**Cause.** A congested link could always send 1.15 times its feeds' rate. With headers and the subscribers' searches, that filled the access link, so the queue never drained.

**Fix.** A link whose only path queues for longer than the packets' margin sends half of their rate.

| Of 18 seeds, those with 95% of the packets on time | Before | After |
|---|---|---|
| 19 to 24 s after the shortage | 2 | 6 |
| 28 to 33 s after it | 8 | 12 |

They miss 152,000 packets on average, and no longer 262,000.

**Tried.** Going on until half of the queue had gone gave 17 seeds in both rows. But the independent check (model-run) found that a link then stayed at half of its rate behind a shorter queue that it had not caused.

**Replaced.** With that fix the site still missed packets for 20 s and more: new links started behind the queue, and searches kept it full.
[Receiver credit](../receiver-credit.md) has replaced it. `regressions/site-stays-behind.toml` is the test.
