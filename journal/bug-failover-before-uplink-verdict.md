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

Subscribers still move in the 0.6 s that the measurement takes, and can leave the edges unbalanced. An edge then suspends up to
0.2 s earlier than an even split would need, as in seed 1000002.
