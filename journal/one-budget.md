# One budget in a replica, and a warning before it is used up

**Problem.** A replica had one bound on unlogged rows and another on the stream's backlog, each with its own rule for telling its peers. And an overload on six shards ended 7,900 writes as `unknown`, where an older engine had 189.

## Why writes ended unknown

Three nodes of two cores and 512 MiB, with six shards, were offered 100,000 events/s for 12 s. There were two runs of each, on a host that withheld about a quarter of its cores, so the rates say little.

| each on top of the last | stored, thousands | `unknown` | timed out | p50 of `ok` answers, ms |
| --- | --- | --- | --- | --- |
| as it was | 288; 335 | 5,195; 2,465 | 894; 281 | 111; 97 |
| late answers narrow a window | 311; 335 | 5,755; 2,973 | 0; 50 | 69; 71 |
| **SYNCED warns at seven eighths of the budget** | 256; 244 | 2,397; 0 | 484; 0 | 90; 101 |

The first two rows ran in turn, and the second also had the one budget. The third ran two minutes later.
An earlier run of the first row stored 219,000, with 12,822 `unknown` and 12,116 timeouts.

The warning by itself, on the final build and in turn:

| | stored, thousands | `unknown` |
| --- | --- | --- |
| six shards, without | 349; 442 | 5,920; 6,168 |
| six shards, **with** | 356; 429 | 518; 1,515 |
| one shard of 256 MiB, offered 140,000/s for 50 s, without | 2,208 | 18,256 |
| the same, with | 2,204 | 19,926 |

So it costs no rate. The one shard must meet some other bound, which we didn't trace. Its rate fell from 75,000 to 30,000 a second as its state outgrew its memory, so 90% of saturation throughout is still missed.
The node that we sampled stayed inside its memory.

There were two causes on six shards.

- **Nothing kept a window's queue short of the timeout.** It shrank only once calls had timed out. Past about 190 ms, confirmations are late too, and every row is delivered again.
  Now an answer that takes three round trips and 50 ms costs a place. If the narrowest window is no help, the shard is taken to be that slow, and the window opens again.
- **A full shard declines writes that the other shards store.** Each time, that is up to a window of them. Now a majority's replicas warn first, and a caller halves its window, down to 16, so the excess is never sent.
  In the simulator, one slow shard of two gave 146 `unknown` writes without the warning, and none with it.

**Wrong guess:** that timeouts were the whole cause, from one run on a starved host.

The warning is the majority's, by the beats. One replica's own would let a single slow node throttle a shard. Workers that are far behind give no warning, since an import keeps them at half of their bound.

## The budget

Unlogged rows and the stream's backlog now share an eighth of a replica's memory, and the share of writes to decline follows how full that is. An election's backlog can use the stream's room, and a node with many shards no longer allows each a 32nd of all its memory.

| option | why not |
| --- | --- |
| Add the two old bounds' shares | By arithmetic, an election at 500,000/s takes half of one, and the stream two thirds of the other |
| The greater of the two shares | Still two bounds |
| Fade over 1 s, as the unlogged rows' rule did | A stream that was full for a moment then lost a second: 7,073 of 8,000 writes in a test that needs 7,200. It is 0.4 s, at which an overloaded log acknowledged 2,302 writes in place of 2,708 |
| A mark for deliveries above that for imports | Beats would have to carry the level. Deliveries still differ by needing room only on a majority |
| The workers' lag, owed answers and unsynced rows in it too | The first two bound reads as well, which must go on while the stream is full. The last is the node's |

**What went:** `StaysFull` with its second, `roomAt`, `fullForWrites`, `unloggedShare` and `memoryPerUnloggedByte`. **What came:** `warnFrom` and `mostQueued`. The product's code is 54 lines longer. No test of overload was changed.
