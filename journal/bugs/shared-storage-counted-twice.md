# Subvolumes, layers and exports of one disk counted as two copies

**Found by** reading; the manual listed it as a limit.

**Cause.** The disk's ID came from `st_dev`, which is different for each Btrfs subvolume, ZFS dataset, overlay, NFS mount and loop device.

**Fix.** The mount table leads from each of these to its block device, pool, layer store or server, and sysfs from a loop device to its file.
A logical volume, RAID array or Btrfs file system on several disks has the IDs of all of them, and two archives with any common ID are one copy.

**Tests.** `DeviceId.*`, with a mount table and a sysfs tree written by the test, and `SharedDisk.TwoVolumesWithOneCommonDiskAreOneCopy`. No real RAID, Btrfs, ZFS or NFS mount was tried.

**Not fixed.** What remains cannot be decided from a host:

| Case | Why |
|---|---|
| Virtual disks on one physical disk | The guest gets the same block device, serial number and behaviour as with separate hardware |
| Two hosts that mount one server | Private addresses repeat between sites, so one server and two look alike, and a false match would stop all saving |
| A ZFS pool beside another file system on its disk | Neither the mount table nor sysfs lists a pool's disks |

The operator can tell, so `feedrelay check` warns of any two archives in one region. A warning only if all of them share a region would miss that any two make a packet saved.
`test_check_warns_that_archives_in_one_region_may_share_hardware` replaces the expected failure.

**Cost.** Archives that were counted twice now raise `shared_disk`, and need a second disk to save.
