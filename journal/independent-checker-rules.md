# The rules of the independent checker

[Independent verification](../docs/verification.md) has the results.

## What is checked

| Promise | Rules, as the checker names them |
|---|---|
| Packets come in order and once; a publisher restart is signalled | `out_of_order`, `epoch_not_signalled` |
| Payloads equal the source's | `corrupt`, `unpublished` |
| Every release is within 20 ms of its slot, with or without a healthy path | `early`, `late` |
| Each owed packet is released or reported as a gap, once and before the next release | `unreported`, `gap_repeated` |
| `signal_lost` comes within 1 s of a blackout's first slot | `signal_loss_late` |
| No packet with a healthy path is missed, through loss, flapping, crashes, surges, replays and others' stalls | `missed` |
| Nobody who was accepted is refused later | `evicted` |
| A request gets a verdict within 2 s, with a true reason; a queued one resolves within 30 s | `answer_late`, `false_reason`, `queue_unresolved` |
| Refusal for capacity needs a full region or saturated edges | `refused_with_capacity` |
| A subscription starts at a keyframe, within a keyframe interval plus 1.5 s | `start_not_keyframe`, `start_late` |
| A packet is saved within 5 s of two archives being reachable, and a backlog is saved after an outage | `saved_late`, `never_saved` |
| "Saved" needs two archives | `saved_without_quorum` |
| Saved packets survive power loss and the loss of a disk; a lost copy is rebuilt as fast as it was recorded | `saved_packet_lost` |
| Replay is intact, in order, faster than real time, and states what it lacks | `replay_corrupt`, `replay_out_of_order`, `replay_slow`, `replay_loss_unstated` |
| Policed clients are not taken for a full uplink, or for a small MTU. The second rule reads the logs | `false_suspension`, `false_mtu_warning` |
| No process exits by itself; the record is complete, and every planned link fault was injected | `crash`, `record_incomplete` |

`test_planted_violations.py` plants a violation of each rule in a model run, and shows that it is caught.

Clients cannot see backbone traffic, or whether a packet is requested after it can no longer meet its slot; the
[lab](../docs/lab.md) checks those.
Rebuilding is checked by its effect: two archives lose their disks in turn, and the final replay must still be complete.

### Healthy paths

The checker excuses a packet only if the fault schedule left no chain from publisher to subscriber, through any ingest,
gateways and edge, with these properties from the packet's timestamp to its slot:

- Its processes run, and started at least 2 s before.
- Its links pass full-size packets both ways with at most 5% loss.
- Interruptions (cuts, and pauses of up to a fifth of the delay) total at most a fifth of the delay.
- The rest of the delay covers six round trips.

A link with a `rate_limit` fault is not healthy. A `cpu_limit` fault counts as an interruption. A subscriber that the schedule freezes or starves at a slot is excused that slot.
Other CPU shortage and stalls of a machine excuse nothing: the checker reports their violations. A [test](../docs/development.md) with only such
violations is skipped, and never passes.

With SRT callers and standbys:

- An SRT caller has one connection and no events. It counts as accepted 2 s after its request, and is owed nothing once its edge has stopped.
- A `takeover` kills a feed's active publisher and excuses no packet. Only that publisher's last second may stay unacknowledged.

### Timing

Every machine probes one reference machine ten times a second, over a link without added delay. A probe with round trip
R fixes the clock offset to within R/2, whatever the asymmetry, and the record keeps that bound. Releases and events
carry kernel receive timestamps from one socket, which also fixes their order. A measured release error is therefore
right to within the sum of two machines' bounds: at most 7 ms in the runs above. The 20 ms limit is
applied to the measured value, without allowance. Consecutive packets whose release errors lie within 8 ms are recorded
together, with their extremes, and all count as late if one is.

## Running it

`scripts/test.sh` includes a 45 s version on loopback with kills, pauses, a wiped disk and a restored one. If its only
violations coincide with a measured stall of the machine, it is reported as skipped rather than passed.

```sh
/usr/bin/python3 -m pytest tests/independent
```

### Scenarios

`verify.py namespaces` runs a plan on one machine, as root. `tournament` needs about 10 cores and 10 GB; `--scale` lowers the bitrates.
`scripts/test.sh` includes two small plans.

```sh
verify=tests/independent/verify.py
$verify scenario tournament --seed 1 --output plan.json
$verify namespaces --plan plan.json --program build/release/bin/feedrelay \
  --receiver-library build/release/bin/libverifier_receiver.so --record-dir record
$verify check --plan plan.json --record-dir record
```

| Scenario | Plan |
|---|---|
| `policed-clients` | Six of seven clients are policed to 40% of their feeds for 10 s |
| `narrow-clients` | Clients have 1.3 times their feeds' rate, with queues of 50 ms to 3 s. Their region is cut off for 1.7 s, and they are policed to 70% for 12 s |
| `narrow-venue` | The venue has 1.4 times its feeds' rate. It is starved of CPU time for 4 s, and cut off for 1.7 s |
| `slow-clients` | Two of three clients are starved of CPU time for 4 s, and cut off for 1.7 s |
| `tournament` | 29 hosts in three regions 150 ms apart, with 1 to 3% loss, and 1% within one region. Eleven clients take eight feeds for 100 s. Six are policed to 70% for 20 s; a region and then the venue are cut off; a client freezes; a path, two edges and two gateways fail together; then an ingest and an archive |

| Part | In namespaces |
|---|---|
| Link | A veth pair without GSO or GRO, behind `tbf` in both directions: a machine's `link_mbps` (1000) and `queue_ms` (50). Addresses must be in `10.0.0.0/8` |
| Delay | `verifier_delay_line`, beside the library, adds `remote_round_trip` less `local_round_trip` between regions. It needs `/dev/net/tun` |
| Loss | The plan's `loss_percent`, for each pair of regions |
| CPU | A machine's `cores`, as for `taskset`. Its `cpu_limit`, or a fault of that name, is a control group's quota in cores. Such a host has no real-time priority |
| Disk | Each archive has a `tmpfs`. Clock and `full_disk` faults are refused |

### On separate machines

Describe the machines in `inventory.json` (the fields of `Plan` in `verifier/plan.py`; each of at least two
regions needs clients, edges and two gateways), and add delay and loss between them. Use dedicated test hosts: `host`
runs as root, changes the firewall with `nft`, steps the clock and fills the data disk.

```sh
verify=tests/independent/verify.py
# Draw the workload and faults; write network.toml, keys and profiles. Copy plan.json, net/ and
# build/release/bin/libverifier_receiver.so to the machines.
$verify plan --inventory inventory.json --output plan.json --program /usr/bin/feedrelay --network-dir net \
  --seed 41 --surge-at 120 380 640 900 --burst 60 --fault-gap 2.5
# On the reference machine:
$verify reference --address 0.0.0.0:6999 --start-in 20 --record-dir record
# On every other machine, within those 20 s:
$verify host --machine NAME --reference REFERENCE_IP:6999 --plan plan.json --program /usr/bin/feedrelay \
  --receiver-library libverifier_receiver.so \
  --network-dir net --data-dir /var/lib/feedrelay --snapshot-dir /var/tmp --record-dir record --log-dir log \
  --user feedrelay --monitor real-time
# When the clients' hosts have exited, gather every record/ and check it:
$verify check --plan plan.json --record-dir record
```

Power loss and the replacement of a machine come from outside. Start `host` again afterwards; the reference records the
outage.

`verify.py surge` writes the plan of the whole tournament, `network` writes the files for a plan whose addresses are filled in, and `table` shows
[where the time went](time-table-on-machines.md).
