# Subscribers left an edge before it reported its full uplink

In `scenarios/small/uplink-shortage.toml`, both edges lose a part of their uplink. In one seed, 42 of the 58 subscribers of
one edge moved to the other within 0.7 s, with 2 s of margin left. That edge then had 143 Mbit/s of load on 80, and suspended
subscriptions that the delay could have absorbed.

A full uplink shows as loss before the edge lags. The edge reported an overload only once it lagged, so until then each
subscriber blamed its own link. It now also reports one while its demand exceeds a measured limit.

| Seeds 1000000 to 1000031 | Failures | Missed, or suspended without need |
|---|---|---|
| Before | 6 | 1,529 |
| After | 3 | 67 |

Still open, in seed 1000002: the measurement takes up to 1.3 s, in which subscribers move and unbalance the edges. The fuller
edge sheds, and then raises its limit to 116 Mbit/s on a link of 80 while its subscribers have little margin. They lose
another 23%, 28 of them fail over to the other edge, and 50 packets are missed.
