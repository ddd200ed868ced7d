# New packets waited behind a backlog

**Found by** the simulator, and by the independent test of the core (model-run), which saw a packet saved after 34 s beside a choked live path.

**Cause.** A publisher saves what it published during an outage last, and pauses that backlog while the live path is late. It misjudged when an outage was:

| Error | Effect | Fix |
|---|---|---|
| An archive that had not answered for 0.75 s counted as an outage | One burst of lost reports turned all waiting packets into backlog | Only 2.5 s count |
| An outage ended with the archives' first answers | The packets of the handshake's half second became backlog | It ends 1 s earlier |
| One recent packet that took 4.5 s, after repeated losses, proved that the uplink is too narrow | All recent packets were paused for up to 15 s, on idle links | That also needs congestion on a channel |
| A cut ended with the second archive's answer | If that handshake lost a datagram, the first packets after the cut became backlog | It ends before the first archive's connection |

**Tests.** The scenario `backlog-beside-choked-live-path` failed with 12 of 12 seeds, with 3 of 30 after the first two changes, and with 0 of 60 after the third. Its seed 1000002 shows the fourth. `saving-beside-replay-and-rebuild` failed with 3 of 300 seeds,
with 1 after the first change, and with none after the second.

**Cost.** One more second of packets has priority after an outage. The scenarios with narrow venue links missed the same packets as before, with 12 to 24 seeds each.
