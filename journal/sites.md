# Sites: several feeds on one short queue

## Problem

`shared-last-mile.toml` puts six feeds on 250 Mbit/s with a 2 ms queue (45 packets). The figures below are simulated, on one of
its regions (30 sites, 3 edges, 24 s, an edge crash at 12 s, 11.0 million packets owed). At first the links dropped 13.8%,
1,315,658 packets were missed, and 61% of the subscriptions were suspended. There were two causes.

1. After an overflow, a path sent small batches, but at 2.6 times its feed's rate until a tick was out. That suits a queue with
   one sender. Six senders together offered 450 Mbit/s.
2. An edge took the loss on all its links for a full uplink, and cut its rate. The links began to pace at the same time, so the
   loss ended and the experiment counted as confirmed. A confirmation clears every path's overflow state, so the bursts
   returned. The cycle repeated about once a second, and each cut suspended subscriptions.

## Options

| Design | Dropped | Missed | Access overhead | Subscriptions per edge core |
|---|---|---|---|---|
| Before | 13.8% | 1,315,658 | 1.284 | 87 |
| Even spacing after an overflow, batches of 6 | 3.8% | 91,908 | 1.114 | 114 |
| Spacing, and the uplink meter ignores loss that bursts explain; batches by peak delay | 1.8% | 0 | 1.079 | 136 |
| The same, with batches of at least 2 ms | 3.5% | 0 | 1.098 | 179 |
| **The same, with 2 ms only while the loss is below 0.5%** | 2.1% | 0 | 1.082 | 163 |
| Spacing from the start on every last hop, batches of 6; 9; 12 | 0.1%; 0.2%; 0.9% | 0 | 1.061; 1.062; 1.069 | 137; 169; 188 |

Batches by peak delay alone shrank to 6 packets on a 10 ms queue that holds 45: spaced batches build no queue, so the sender never
sees how long it is. Spacing from the start drops the least, but would make every subscription as costly as one on a narrow link.
Much of the remaining loss is the first 0.4 s of each link, at 50 to 80%, and the retry of bursts every 30 s. All of it is
repaired in time. A burst size that starts small and grows, or one estimate per site, would remove it; neither was tried.

With real processes (8 sites, 20 s, a busy host), nothing of 2.5 million packets was missed, but 9.4% were dropped. Most of that was
the lab's: its load threads read their sockets every 2 ms, and passed all of it to the emulated 2 ms queue at once. Reading eight times
per queue length left 2.9% (access overhead 1.091), and 5.0% (1.116) when some of the sites were real processes.

## The subscriber

Each distinct feed has its own `Subscriber`, socket and thread, so it costs what a separate process did, and makes its own
handshake. One thread for all feeds would put every handshake in front of the other feeds' releases; that was not measured.
The feeds have since moved to [shared threads](shared-release-threads.md).
Real-time priority starts at acceptance, because the first handshakes can hold a core for 20 ms.
