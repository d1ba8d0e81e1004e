# Which disks a resume may trust

**Problem.** A shard that has lost its majority resumes once every seat is present, on the argument that one bad disk then can't matter.
That needs the right disk for each seat, and a true count of the bad ones. Both were wrong in places, and over 200,000 random seeds hadn't shown it.

**How we knew.** A seed that only failed to recover (`moving3` 2000186) sent us to read the roll call. Each hole below was guessed from the code, or
found by a new kind of seed, and then staged in the simulator, where it gave an `ok` value that was too low.

| hole | disks lost | found by | fix |
| --- | --- | --- | --- |
| A seat between holders resumed on the new one, although only the old one had its pending rows | **one** | reading | a seat's *keeper* is its former holder until the new one has drained |
| The old holder knew that its successor had drained, and the successor didn't. Neither claimed the seat, so the only log with the committed tail was left out | **one** | a second reader, in the fix above | the old holder claims it, just below a successor that does |
| A move's target counted as one more intact disk | two | reading | seats are counted, not replicas |
| An emptied disk counted as intact once it had heard a Raft term | two | a test that passed on the old code, and shouldn't have | tags, below |
| A disk lost during a resume took its founder's place, and marked for the others | two | `ruin3` 4001919 and `ruin5` 4001599, of 4,000 | founders then give up, and the shard asks an operator |
| A shard whose disks were all empty was taken for new, in a cluster that wasn't | three | reading | the map's `founded`, below |

The random runs missed them for two reasons. They never spoiled more than a minority of disks, so "two lost disks wait" had one staged test and no search.
And a handover lasts milliseconds unless pushes are lost too. The `ruin` and `handover` kinds now do both.

## Telling an emptied disk from a restarted one

| option | outcome |
| --- | --- |
| A marker file, removed once the replica serves | Not built: its removal must be ordered with the log's own writes, and with a new cluster's first ballot |
| One bit of the Raft id says "emptied, and hasn't served since" | Built, in `280da1f`. Safe, but a new holder that had drained and not yet served looked lost, so one real loss made the shard wait: 1 seed of 300 in `handover3` |
| **20 bits of every Raft id tag the log that it belongs to** | Chosen. The log already names each seat's ids, so "is that disk here?" is a comparison, and no file changed. Ids that were saved earlier serve as tags too |

The fixes themselves kept two shards of 15,000 seeds from recovering. In `handover5` 5002289 the roll call counted a seat as intact and the founders counted it as lost, so they
were founded and gave up for ever; the founding entry now says which seats were lost. In `handover3` 5000924, probably an older fault, a seat went back to a holder that still voted but couldn't drain,
and its vote kept the shard from resuming. Later, `handover3` 6003523 waited for a new holder's lost disk, although the
most complete log had no marker for it, which proves that it never served.

## The best log may have no seat

Once a new holder says that it has drained, the old one gets no seat in a resume, though it still votes and may be the only disk left with a committed tail. Acknowledged events are
pending elsewhere. But an unacknowledged event in that tail, already delivered to its other shards, then counted on only some keys. It takes a power cut and the loss of the leader's disk
just before a promotion. We first left this on paper, as a window of milliseconds. Staged with the new holder's beats lost, it failed at once.

| option | outcome |
| --- | --- |
| Deliver to other shards only what the new holder has | Not built: the control shard's maps escape in the same way, without a delivery |
| Make such a shard wait for an operator | Not built: one lost disk is within the promise |
| The leader counts the old holder's acknowledgements only as far as its successor's | Built, in `1e99fc1`. **It passed 14,000 seeds and was wrong.** A second reader wedged it for good with two reboots, since the successor that it waits for is then gone. It also missed a seat that is handed back, and the test that we had replaced for it was weaker than the original |
| **The founder is the most complete log present, seated or not** | Chosen, in `a9721a6`. It votes as one more member until the founding entry is applied. Nothing changes while a shard runs normally, and the original test is back |

A second reader then staged a third form, in which only a retiring voter has the tail: it fails before the change and passes after it.
The price is that a resume now depends on that replica's disk, as it does on each seat's. If that disk hangs, the shard waits until it answers, or until its node is stopped and the risk accepted.

## A folder that was copied into place

A node trusted the files that it found at start, but `cp` doesn't sync. An outside checker rolled a folder back, started the node and later cut the power: the copy was torn
under the running node, and counted as a lost disk. A start on an existing folder now syncs its file system, which is one call however many files there are.
The simulator's copies are durable, so its test uses a real process.

## Telling a new shard from one that lost everything

Only the map can know, and a node with an empty folder makes the first map again from its flags. A flag such as "this is the first start" would settle it, but we must let an operator
restart an emptied node with the same arguments. So founding needs word from others: the control shard from every node, and the rest from the control shard.

- One outsider's word was tried first. Emptied outsiders report more often than good ones, so with six of nine nodes wiped, 1 seed of 8 founded again.
- Nodes that joined later aren't in the first map, and their links are refused. Their call is still proof enough to found nothing, so founding waits 400 ms for one.
- What is left can't be known: every node in `--peers` emptied, while no other can call.

## Telling a cluster from its predecessor

A restore uses the same name and secret, and often the same addresses, and those were all that a hello checked. Our fault tests never had two clusters, so a second reader
who tried operators' mistakes on real processes found four wrong answers in minutes.

| mistake | gave |
| --- | --- |
| A Go client is left running across a restore with more shards | `ok` 0 of 300, and acknowledged writes that nobody else counted |
| One node starts on the former cluster's folder | `ok` 700 of 200 on every node, since Raft ids and indexes overlapped |
| An emptied node is started once without `--peers` | It founded a cluster of one, whose one-seat reply later passed for a majority on healthy nodes |
| An emptied node has another `--shards`, and starts first | `ok` 0, then a panic |

| option | outcome |
| --- | --- |
| An id from the settings | Not built: an emptied node must restart with the same arguments, and so would a restored cluster |
| Draw it when the map says `founded` | Not built: shards acknowledge events some hundred milliseconds before that |
| **The control shard draws it first, and other shards are founded only afterwards** | Chosen. Whatever holds an event has seen the id. A node without one holds nothing, so it may link to anyone, and ends those links once it knows better |
| Let a client follow the new cluster | Not built: its calls in flight are encoded for the old definitions, and the new cluster may be an accident that counts from 0 |

The first fix (`a181692`) covered only links. Its reviewer then mixed two clusters through HTTP: an import that a stranger acknowledged, an export with 39 of 60 events, a lost erasure. It also lost writes that waited on an emptied node
with another feature file, resumed an import from the former cluster's checkpoint, and drew a second id with `accept-risk control`. So HTTP calls name the id too, and a node without one now does nothing but report and link.

A node that finds a peer of another id doesn't exit, since it can't know which of the two has the wrong folder.

## A holder without a replica

In seed 2000186 the log's holder had been rolled back to before it had the shard, and the map no longer named it, so it had nothing to answer the roll call with.
A stuck shard now summons such a node, which makes an empty replica. It does so only when every node that the map names is present, or a cut-off replica would summon for ever.

## Damage in an old log

In `features3` 1001920 a backfill met a flipped byte while another node was paused. The replica left to rebuild, and the shard's answers were flagged.
The worse form is the classic one: a node dies, and the copy to its replacement is what reads the damage.

| option | outcome |
| --- | --- |
| Fetch the one file's entries from a peer, and stay in service | Not built. It would save copying a whole log for a byte, but needs a second way to copy entries |
| **Serve on, pass on the lead, and rebuild once the others can do without it** | Chosen. Knowing of damage makes answers no less safe than they were the moment before |

Of 30 staged seeds each, the old code failed all with another node down, and all with two damaged logs. A fault that begins while the replica is already rebuilding still flags answers.
