# A choked ingest can cause a takeover by a standby whose uplink is choked too

**Found by** the simulator: `bench/scenario_families.py takeovers`, seeds 8315 (89 packets) and 10657 (1 packet). The other 1,899 seeds of 9000 to 9399 and
10000 to 11499 pass. Open: `expected_failures/takeover-to-choked-standby.toml` fails in 12 of 12 seeds, and in 0 of 6 without standbys.

**Cause.** At a delay of 1 s the standby answers a stall after 333 ms, and the gateway leaves a choked ingest later than that. The standby's
own uplink is idle, so its small requests show no queue. It replaces a publisher that had a healthy path through the other ingest.

| Considered | Why not |
|---|---|
| Wait until the gateway has tried the other ingest | The takeover from a choked publisher, which is a single fault, would then come too late |
| The idle ingest pulls when its peer reports a stall | That duplicate is what [collapsed narrow uplinks](takeovers-on-narrow-uplink.md) |
| The standby probes its uplink with padding | It costs a shared uplink as much as the feed |
