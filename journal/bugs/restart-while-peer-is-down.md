# A restart while another archive is down makes replays incomplete

**Found by** reading; the manual lists it.

**How it shows.** B is down, and A restarts. Replay returns every packet, and exits with 4. `delete` refuses.

**Why no fix is possible.** A packet is saved on any two disks, and an operator may restore a block-level snapshot. Take two histories:

1. B fails. A stops, and starts again.
2. A stops, and its disk is copied. B, and A after a start, are cut off from C, and save a packet of a publisher that C never hears. B fails. A is restored from the copy, and starts.

A's disk and all that C has ever received are the same in both, even if C never stopped and A said goodbye to it. A complete replay is right in the first, and hides a saved packet in the second.

| Option | Problem |
|---|---|
| A confirms nothing until C knows that it has started | Saving would need three archives |
| The same, only if A stopped in order while B was down | An older snapshot lacks that state. And if B returns while C fails, nothing is saved although two archives work |
| Tie the manifest to its inode and birth time | Detects `cp`, and no snapshot |
| A counter outside the disk | A virtual machine's snapshot restores it too |

**Test.** `ReplayQuorum.AnArchiveThatRestartsWhileAnotherIsDownCannotVouchForItsDisk` runs both histories, and expects status 4 in each. Removing B from `network.toml` ends the doubt. See also [saving-and-vouching.md](../saving-and-vouching.md#vouching).
