# A consumer accounts for every record

**The problem.** Release 0.6 had five ways for a consumer to step over records in silence. Each lay where two mechanisms met: a replay and a lost end, a replay and compaction, a break and an offset from elsewhere,
a break and a wrong clock, and a read-ahead and compaction. Each mechanism had tests of its own, with real processes, at several seconds a case. Nothing tried them together.

## The test

`kafka.NoRecordIsSteppedOverWithoutAWord` runs the real consumer and the real client library in simulated time, with Go's `testing/synctest`.

- `kfake` runs the group and the dead letters. It can't lose a partition's end, so the test serves one topic's records itself, with epochs, transactions, retention and compaction.
- The cluster is a table of ids and the times at which it stored them. It can be down, go back to snapshots, and differ from the consumers' clock by a minute.
- The oracle remembers every record. In the end each is counted or set aside, or a consumer has warned of its partition after the loss. An error about a break must name a time that is early enough. A partition that lost nothing must have no warning.

It doesn't cover live calls, topics that are made again, or a real broker. A seed fixes the faults and not the order of goroutines, so a failure may need `-count`.

    go test -tags synctests ./internal/ops/kafka -run SteppedOver -seed 1 -seeds 5000

The consumer of 0.6, with only its bad windows mended, fails 127 of the first 200 seeds. CI runs those 200. Undoing one fix at a time fails this many of them:

| undone | seeds |
| --- | --- |
| Dropping a record's windows | 200 |
| Asking for a lost end before going back | 91 |
| Waiting for Kafka at a rejoin | 60 |
| The cluster's clock | 36 |
| The error for an offset without a trail | 24 |
| Holes in a replay | 19 |
| Reading again for each fetch's holes | 11 |
| A new trail after a lost end | 8 |
| The epochs of replayed records | 3 |

## Where the furthest record's epoch is kept

| option | outcome |
| --- | --- |
| In the trail | Not built. A consumer of 0.6 can't read a longer trail, takes it for none, and then doesn't go back |
| Only in the position from which the group goes back | Not built. It misses an end that is cut between that position and the furthest record |
| Put into each commit just before it is sent | Not built. The library orders offsets by their epochs first, and would then ignore the marks of a replay |
| **In the marks of a replay, so that each commit has it** | Chosen. The trail's text is unchanged |

The start of the break that a replay is for has no such place. Leaving the break undealt with until the replay ends would keep it, but each rebalance would then begin the replay again. So a member that takes over names the cluster's first break.

## What the long runs found

The consumer passes the 6,000 seeds from 300,000 on, which no earlier run had used. Before that, one seed in 6,000 showed [a bug of the consumer's](bugs/0.6-consumer-waits-for-a-lost-end.md). The other failures, about one in 400 at first, were the test's.

- The oracle wanted a word for records that the brokers had cut off before the group reached them. No consumer can notice those, and the manual now says so.
- `kfake` never gives up on a member that was killed while it waited to join, since it starts the session's timer only once its reply is sent. We first blamed the rebalance's deadline, which it also puts off. The test now removes such members.
- An old commit of a cut partition could equal the new end, so that the test stopped too early. It now compares the epoch too.
- The simulated cluster didn't check windows at first. Only undoing that fix showed it.

The test also showed that closing the library's client could leave a goroutine waiting, which the consumer now releases.
