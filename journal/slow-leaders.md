# Slow leaders and late logs

**Problem.** No request waits for the log, so we had taken a slow leader for harmless. But the writes that the log lacks fill every replica's budget, and then the healthy ones [refuse events](bugs/0.6-limits-6-starved-leader-gets-healthy-nodes-to-refuse.md).
A shard had also once [stayed millions of rows behind](time-at-full-size.md#a-backlog-that-lasts), long after its leader was well again. The two had different causes.

All runs here had three nodes of one core each, on a crowded machine with one shared disk. A scratch build logged each replica's state four times a second.

## Why a starved leader is slow

We expected a late loop. With three busy loops on the leader's core, its ticks were only 1 to 3 ms late, since the kernel favours a thread that sleeps often.
What took long was each write of its log: 490 to 930 ms, and not the usual few. A leader applies only what it has saved itself, and proposes nothing while a megabyte or so is unapplied. So the log moved by one such window for each slow write.
Its followers had applied everything, and waited. The leader stepped aside after 1.3 s, and then held no frames to propose, but led for five seconds more.

| option | outcome |
| --- | --- |
| Yield when the loop is late | It isn't, as above |
| Yield once the leader has stepped aside | Kept, since it needs no word from the peers. Alone it comes after 1.3 s, when a small node's budget is half gone |
| A follower takes over when its writes are late | Not built. Its forced election fails if the other follower has more of the log, and it can't tell a slow leader from a slow shard |
| Let the leader propose past its window | Not built. The window bounds its memory |
| **Yield when the leader's own log is late, or it is overworked, and a majority of the others says that it keeps up** | Chosen. The lead moved 0.5 s after the busy loops began |

A replica keeps up if its last write of the log took under 200 ms, it has room for more entries, and neither its loop nor its workers are far behind. So where all are overloaded, nobody yields.

Where the nodes are far apart, every leader is late and every follower keeps up. So each try to end a spell of lateness gets twice as long as the last, up to four minutes.
At first only new terms counted as tries. But Raft gives a transfer up after half a second, in which it takes no proposals. With a round trip of that length no term began, so nothing would have slowed the tries down.

Nine runs of each build had three to eight busy loops on the leader's core, at 20,000 or 25,000 events a second. These shares of the answers were `ok`, after the first second:

| build | the runs, worst first |
| --- | --- |
| before | 81%, 89%, 96.6%, 99.3%, 99.97%, and four of 100% |
| after | 98.7%, 99.5%, 99.5%, and six of 100% |

So the busy loops alone don't always make the leader's writes slow, and the shared disk may have had a part in it. We looked into the first two of the three misses after the change.
They came 8 s or more after the lead had moved. A healthy node's own writes then took up to 0.6 s, and no third replica hid that.

## Why a backlog lasted

We suspected the followers' pushes, and the search for writes to propose. Neither was it. A scratch build stopped all proposals for ten seconds, at 55,000 events a second, which left a backlog of 550,000 rows.

The leader then proposed its whole window at once, 18 MB here. Each replica packed that into columns, which took 1.6 to 2.6 s on a core that also served the load. Nothing was proposed meanwhile.
So the log ran at about the rate of the load, and the backlog stayed. Such long writes also made replicas look half a second behind, so that they stepped aside in turn, as in the first sighting.

The log already had a hasty way to write, in a fifth of the processor time, for entries that somebody waits for. Entries now count as such while the log is late.

| two runs each, in turn | the backlog, once proposals went on | longest write | replicas aside meanwhile |
| --- | --- | --- | --- |
| before | 50,000 to 240,000 rows were left after 11 s | 1.9 and 2.6 s | four times, and three |
| **in haste while late** | gone in 4 s, both times | 0.9 and 0.8 s | none |

That rate was near these nodes' limit. In all four runs some calls failed later, while the stream took the backlog in: 0.1% and 3% before, and 0.5% and 5% after.

**The cost.** Hasty entries take a third more disk, and only some are packed again later. A shard whose nodes are over 200 ms apart is always late, and so always pays that.
We haven't repeated the first sighting at its own size, which was ten times this.
