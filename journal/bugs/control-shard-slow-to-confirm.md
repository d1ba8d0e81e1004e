# The control shard was slow to confirm a change

**Seen** three times in a row in `growth.AnOperatorBringsManyShardsDownToOne`, during the whole test suite. `velocity shards auto` asked each of three nodes for 3 s, and none confirmed the change.
The first and third time, the host withheld half of the CPU. The second time that wasn't measured. The independent check's erasures of 100,000 cards failed with a like message on the starved host.

| attempt to show it again | outcome |
| --- | --- |
| Three copies of the test, alone | passed |
| Twelve copies on eight cores, as far as that command | passed |
| Eight copies beside the suite's heaviest packages, with over 100 threads waiting for the disk | passed |

**The cause isn't known.** A replica whose sync takes over a second gives up leading, and these three nodes have 21 logs each on one disk, so a slow disk is our guess.
The test had passed under like load before the stream was pressed sooner on the disk, so that change is a suspect too. 
The third time the test printed the cluster's status. The change had been made, so only its proof was late, and the stream of all three nodes was 10.8 s behind.
Other tests failed in the first and third run too, by timeouts and flagged answers. CI had run every package at once, with the simulator on all cores beside them.
It now runs four packages at a time, and the simulator afterwards. That spares the tests, and doesn't mend the product: nodes that poll may stand a starved host worse than before.

A fourth run, on calm cores, failed otherwise: the move to one shard outlasted the command's 90 s. All four had the change "Stop a giver's rounds as soon as their pace shows that it can't gain", and two runs under load had passed before it.
We took it out, and the test then passed in 64 s beside the rest of its package. That is one run, and it doesn't explain the late proof.

## Later

[The slow move](../resharding.md#a-giver-that-couldnt-gain) had a cause of its own, and the stream's lag was the usual one.

With three such nodes on one core beside four busy loops, the command took 3.1 and 5.1 s. A change is three rounds in turn: the commit, a proof that the replica is complete, and word that a majority has saved the newest map.
This change makes the control shard start a resharding at once, so the proof ends on a later map. The node then proved it all again, and each attempt of 3 s starts from nothing.
It now only checks that the proven map still has the change. We didn't time that by itself, and never saw the full 9 s again, so it stayed open until [slow syncs were tried](0.4-B18-control-shard-slow-to-confirm.md).
