# Keys that return to a shard

**Problem.** A shard that retired soon after it was added sent its whole log back, at [56,000 rows a second](resharding.md#why-retiring-stays-slow). The taker had nearly all of those rows, since a giver keeps what it gives away, and had to read each one's older copy to find that out.

| option | outcome |
| --- | --- |
| The taker drops such rows without a look-up | Not built. Each row needs a mark, and is still sent |
| The giver asks the taker what it has | Not built. It needs a message, and an answer that holds for hours |
| Each shard notes in its own state where its keys came from | Not built. The two sides must agree, and a shard that lost its disks has lost its note |
| **The definitions say where each key was last** | Chosen. Both sides read the same version, and every accepted risk makes a new one, which forgets it all |

The giver leaves out a returning key's rows from before the entry at which double writes began. Until then no call knew of it, so all of those came from the taker. The few seconds of double writes are sent again, since an unacknowledged row of theirs may be on one side only.

A retiring shard's keys used to go to whichever shard had least. They now go back where they came from, as far as that has room. Otherwise only a cluster of two shards would have gained in full.

## What had to hold

Each has a planted flaw.

- **The taker must pass the old rows on next time.** A shard offers nothing from before a key's last arrival, or rows would double with each return. A return is therefore no arrival. (Since [the sieve](logging-once.md), that holds only for lifetimes.)
  A taker of release 0.5 wouldn't know that, so this waits for version 3.
- **Only the last giver is spared.** An earlier one lacks what came in between.
- **A loss ends it,** also in the middle of a move. The origins are noted when a move begins and not when it ends, so a risk during the move is covered too.

Expiry, pruning and erasures need no rule. A shard treats its old rows alike whether it has their keys or not.
Lifetime features are the exception, so a cluster with one [keeps no origins](second-readings.md#two-wrong-lifetimes).

**A test that showed nothing.** The first one for a loss passed with its flaw. The shard's nodes also had most of the control shard, whose resume forgets the origins as well.

## Measured

Three idle nodes of three cores, with their files in RAM, took some cards, and went from one shard to two and back. About three events in four have a row that moves. The times are of the whole way back, of which over 9 s is its five steps.

| events | before | after | the taker's log grew by |
| --- | --- | --- | --- |
| 2 million | 45.2 s; 56.5 s | 9.9 s; 9.9 s | 84 MB before, and 0.3 after |
| 6 million | | 10.1 s | 0.25 MB |

So 4.5 million rows went at 445,000 a second with the steps included, and the 3 million more took no time that shows. The giver still reads its log.

**What stays slow.** An event that came while the keys were away is often on the taker too, for its other keys. Its row must be sent, and is still an old copy there. `sim.KnownBugARetiringShardsRowsAreSoughtAmongOtherKeysCopies` shows that.
