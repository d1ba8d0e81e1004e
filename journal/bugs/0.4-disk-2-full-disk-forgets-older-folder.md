# An older folder that was found out on a full disk passed after a reboot

**Found by** the test of disk faults: `ok` 5 for 25 events, once a second disk was lost.

**Cause.** Writing `lost` needs a block. The verdict then lived only in the witness.

**Fix.** An empty `lost` already condemned every log. Each start now makes an empty `lost.spare`, and a failed write renames that. The exact record is [tried again](../small-files.md) until it fits.

**Cost.** A node that restarts before there is room counts as lost in all its shards.

**Test.** `sim.AnOlderFolderThatIsFoundOutOnAFullDiskStaysLostAfterAReboot` failed before. On real processes the shard now waits, whether the witness or a peer found the folder out.
