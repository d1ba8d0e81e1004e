# The control shard was slow to confirm a change (open)

**Seen** twice in a row in `growth.AnOperatorBringsManyShardsDownToOne`, during the whole test suite with the independent check running beside it. `velocity shards auto` asked each of three nodes for 3 s, and none confirmed the change.
The first time the host withheld half of the CPU. The second time it withheld little. The independent check's erasures of 100,000 cards failed with a like message on the starved host.

| attempt to show it again | outcome |
| --- | --- |
| Three copies of the test, alone | passed |
| Twelve copies on eight cores, as far as that command | passed |
| Eight copies beside the suite's heaviest packages, with over 100 threads waiting for the disk | passed |

**The cause isn't known.** A replica whose sync takes over a second gives up leading, and these three nodes have 21 logs each on one disk, so a slow disk is our guess.
The test had passed under like load before the stream was pressed sooner on the disk, so that change is a suspect too. The test now prints the cluster's status when the command fails.
