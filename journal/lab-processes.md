# The lab's processes, addresses and fault injection

These choices were made by reasoning, not by measurement, unless a figure is given.

## Leaving nothing behind

Signal handlers cannot cover SIGKILL. Every child therefore has a parent-death signal, and a one-line shell process
removes the bulk data when a pipe closes that the lab and all its children hold. So it runs only after the last archive
has stopped writing.

Children start with `vfork`. `fork` would copy the load generator's page tables during a restart, and `posix_spawn`
cannot set the parent-death signal. `ru_maxrss` then includes the parent's memory, so peaks come from `VmHWM`.

Keys were first written with the product's function, which syncs each file and its directory. With a busy disk, that
took 17 s for the keys of `thousand-nodes.toml`. The lab's own files are no longer synced.

## Addresses

Picking a free ephemeral port for a node fails as soon as the node is killed: one of 15,000 subscriber sockets can take
it. A run instead locks a /16 of loopback, gives each host an IP address, and uses ports below the ephemeral range.

A subscriber learns its edges' addresses from a gateway, so a profile cannot route one subscriber's access link through
the emulator. Rewriting addresses in the preload library was rejected as too invasive. Every edge is advertised at an
emulator address instead. The emulator recognizes a subscriber process there by the source address that it used for the
gateways, and the load generator translates the address and bypasses the emulator.

## Ordering a subscriber's events and payloads

A gap must be reported before the next payload. With events in a file and payloads on a socket, the lab would have to
merge two streams and tolerate reordering. The subscriber's standard output is now a UDP socket that sends to the
payloads' socket, so the kernel orders and timestamps both.

## Power loss

| Option | Verdict |
|---|---|
| A FUSE file system, or device-mapper's log target | Needs privileges |
| Buffer writes in the preload library until a sync | Reads must be interposed too, and a plain kill would lose data that a real kill keeps |
| Truncate each file to its last synced size | Relies on the archive being append-only, which is what should be tested |
| Write through, and log how to undo each change (chosen) | An append costs one 48-byte record. Directory entries are handled the same way |

With `--ignore-sync`, a power loss on both archives loses saved packets and the run fails;
`tests/e2e/test_lab_run.py` checks that.
