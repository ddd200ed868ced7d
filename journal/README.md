# Design decisions

Each entry has the problem, the options with their numbers, and what failed. [bugs/](bugs/) has one file for each bug.

## Transport

- [One exchange for loss, failover and joins](repair-protocol.md)
- [Receiver credit, and the order of a site's feeds](receiver-credit.md)
- [Dividing a short site's rate by slack](site-slack.md)
- [Range requests](ranges.md)
- [Bonding modes, path damping and report suppression](bonding-and-damping.md)
- [Short queues on narrow backbone paths](short-queues.md)
- [Short delays: copies or parity](short-delay.md)
- [Bonding a client's uplinks](uplinks.md)
- [Packets of mixed sizes](media-bundles.md)
- [Payloads that exceed the MTU](media-parts.md)
- [The publisher's clock](clock.md)
- [Very small packets and very high bitrates](feed-extremes.md)
- [Backpressure from the kernel](kernel-backpressure.md)
- [Upgrades within one protocol version](protocol-evolution.md)
- [Rate control of bulk transfers](bulk-rate-control.md)
- [Why four mechanisms repeat lost messages](reliable-transfer.md)

## Routing, admission and overload

- [Placement, the regional budget and failover](admission.md)
- [Choosing upstreams](failover.md)
- [Ordered parents, and one search budget](ordered-parents.md)
- [A subscriber's search for an edge](edge-search.md)
- [An impaired gateway on narrow paths](gateway-withdrawal.md)
- [The end of an outage](outage-recovery.md)
- [Skips after the end of a shortage](late-skips.md)
- [Copies between gateways and edges](fan-out.md)
- [What a fault adds to the backbone of eight regions](eight-regions.md)
- [Dormant edges in place of cells](dormant-edges.md)
- [Sites: several feeds on one short queue](sites.md)
- [Shedding load](overload.md)
- [Telling a full uplink from policed sites](uplink-experiment.md)
- [Admission by cost, and the reaction to a stall](unmerged-backpressure.md)
- [The reaction to a stall, not merged](stall-reaction.md)
- [What sustains the collapse with 1,000 nodes](collapse-at-full-size.md)
- [Spending the delay before shedding](slack-scheduler.md)
- [Shedding only the deficit](shedding-at-the-floor.md)
- [What the protocol does when CPU time runs out](cpu-shortage.md)
- [Stalls of a virtual CPU](cpu-stalls.md)
- [Surviving a slow host](slow-host.md)
- [A thousand nodes on one machine](thousand-nodes.md)
- [Small edges on a shared host](shared-host-edges.md)
- [The cost of slow feeds on many small edges](slow-feed-cost.md)

## Speed

- [Baseline](baseline.md)
- [Measurements before release 0.3.0](measurements-before-0.3.0.md)
- [Where a relay's CPU time goes](cpu-cost.md)
- [Sharding a relay's input](input-shards.md)
- [Sending a fan-out over UDP](udp-fan-out.md)
- [Batch size against burstiness](batch-size.md)
- [One burst per subscriber and tick](edge-ticks.md)
- [CPU time of protocol version 2](wake-ups.md)
- [Sending without a copy](zero-copy.md)
- [Where the time goes in the surge](where-the-time-goes.md)
- [The CPU time of the surge](surge-speed.md)
- [What a datagram costs an edge and the load generator](cost-per-datagram.md)
- [The CPU time of relays](relay-speed.md)
- [The CPU time of publishers and archives](source-speed.md)
- [Pages that a receiver on the same host still references](spliced-page-reuse.md)
- [Page faults on a virtual machine](page-faults.md)
- [What each change gained in density](density-gains.md)
- [The CPU cost of a short delay](short-delay-cpu.md)
- [One thread for a site's feeds](shared-release-threads.md)
- [How finely `subscribe` keeps the input's spacing](output-granularity.md)

## Publishers and equipment

- [SRT from the edges](srt-from-the-edges.md)
- [Which edge calls an SRT listener](srt-calling-edge.md)
- [Standby publisher](standby-publisher.md)
- [Epoch links](epoch-links.md)
- [Anchor lists](anchor-lists.md)
- [Input alignment of a standby](input-alignment.md)
- [The wall clock of timestamps](publisher-time.md)
- [Switching between a main and a backup encoder](encoder-switching.md)
- [Marking the last PAT before a keyframe](keyframe-marking.md)
- [Merging the legs of ST 2022-7](rtp-merging.md)
- [Senders and receivers at one endpoint](equipment-peers.md)
- [librist in a child process](rist-worker-process.md)
- [Taking a 2 MB burst under a small socket buffer limit](udp-input-bursts.md)
- [The first keyframe, and a repair that is just late](release-boundaries.md)
- [Writing a packet only before its deadline](write-deadline.md)

## Archive

- [Archive storage](archive-storage.md)
- [When a packet is saved, and when a replay is complete](saving-and-vouching.md)
- [Packets saved more than 5 s late](save-lag.md)
- [Storing epoch links](stored-links.md)
- [Replay follows the chain, and only inserts](replay-chain.md)
- [A selection is one part of the chain](chain-selection.md)
- [Archives know of a standby before they know its epochs](standby-runs.md)
- [Replay with two publishers](superseded-packets.md)
- [Selection by time, deletion, and what archives withhold](deletion-and-time.md)
- [Deletion: signed ranges and holds](deletion-holds.md)
- [Retention](retention.md)

## Security and rights

- [Handshake](handshake.md)
- [Packet protection](packet-protection.md)
- [Certificates and their verification](credentials.md)
- [Edges that join with a token](join-tokens.md)
- [Telling everybody of a revocation](revocation.md)
- [Changing rights on air](amendments.md)
- [Limits of grants and revocation that remain](rights-limits.md)
- [Reloading a subscriber's profile](profile-reload.md)
- [Changing outputs while on air](live-outputs.md)
- [Following a recording](time-shift.md)
- [Security review](security-review.md)

## Operations

- [The TOML parser](configuration-parser.md)
- [A view of the whole network from one gateway](network-view.md)
- [What the network view may claim](status-on-evidence.md)
- [Delivery records](delivery-records.md)
- [Causes only on evidence](evidence-for-causes.md)
- [When `report` exits with 0](report-completeness.md)
- [When totals are final](final-totals.md)
- [Checking `report` against simulated runs](billing-oracle.md)
- [Copying only the records that a peer lacks](record-digests.md)
- [The time of `report` with 50,000 subscriptions](report-speed.md)
- [A gateway's scans of its delivery records](record-scans.md)
- [Records that no archive has, and totals that stay as billed](unarchived-records.md)

## Testing

- [A simulator that is repeatable and still reaches 1.5 billion deliveries](simulator.md)
- [CPU time and host limits in the lab](simulated-cpu.md)
- [The failures that random faults still find](random-faults.md)
- [The lab's processes, addresses and fault injection](lab-processes.md)
- [The load generator and the emulator](load-generator.md)
- [The independent check](independent-check.md)
- [Separate machines' failures on one machine](namespaces.md)
- [The tournament and its surge on separate machines](time-table-on-machines.md)
- [The surge with 16 venues on separate machines](sixteen-venues-on-machines.md)
- [Promises that the manual had weakened or dropped](dropped-promises.md)
- [CI on eight cores](ci-on-eight-cores.md)
- [Contradictions between the documents of 0.2.0](promise-contradictions.md)

## Mechanisms

These describe how a part works, with its rules and constants, for those who change it.

- [The link protocol: repair, paths, credit, scheduling and clocks](link-protocol.md)
- [Connections: the handshake and its datagrams](connections.md)
- [The bulk protocol of archives](bulk-protocol.md)
- [Routing, and a relay's threads](routing-rules.md)
- [The rules of placement, admission and failover](admission-rules.md)
- [The protocol of takeovers and handovers](standby-protocol.md)
- [The rules of inputs and outputs](endpoint-rules.md)
- [The rules of saving, repair, deletion and replay](archive-rules.md)
- [How delivery records and the network view are collected](record-rules.md)
- [Keys, signed entries and limits on peers](trust-rules.md)
- [Final refusals need a confirmed list](confirmed-refusals.md)
- [The order of configurations](configuration-order.md)
- [What the lab runs, models and excuses](lab-rules.md)
- [The rules of the independent checker](independent-checker-rules.md)
