# Subvolumes, layers and exports of one disk counted as two copies

**Found by** reading; the manual listed it as a limit.

**Cause.** The disk's ID came from `st_dev`, which is different for each Btrfs subvolume, ZFS dataset, overlay, NFS mount and loop device.

**Fix.** The mount table leads from each of these to its block device, pool, layer store or server, and sysfs from a loop device to its file.

**Test.** `DeviceId.FollowsSubvolumesDatasetsExportsAndLayersToTheirHardware`, with a mount table written by the test. No real Btrfs, ZFS or NFS mount was tried.

**Not fixed.** A guest cannot see what backs its virtual disks. Two hosts that mount one server are not compared, because private addresses repeat between sites and
a false match would stop all saving. A volume on several disks is identified by its first.

**Cost.** Archives that were counted twice now raise `shared_disk`, and need a second disk to save.
