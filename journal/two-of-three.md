# Two replicas of three count each key

**Problem.** All three replicas counted and read every key, and the coordinator threw two of the three results away. The workers are the largest cost of an event, and each node also kept every record in RAM.
A write needs two replicas' disks in any case, so it is enough that any two replicas have all the values between them.

| option | outcome |
| --- | --- |
| One replica counts each key | Not built. It saves twice as much, but every death needs a takeover of cold keys, and one slow node delays every call |
| Two count each key, and the survivors take on all keys after a death | Not built. Their work would rise by half just when they have no spare, on keys that are cold. And two survivors already count every key |
| **Two count each key, and a replica takes on the rest only if the peers that give values make no majority with it** | Built. One killed, paused or slow node changes nothing in what the others count |

**It is the default, and `--no-leave-keys` turns it off.** It was off at first, for a far worse tail after a kill. [The last section](#the-default) has the likely cause.

The price is in the tail. A call's values used to come from the fastest replica. Now each key's come from the faster of two, and a call with several keys mostly needs the second fastest of three.
With a node down it needs both survivors' workers, as it always needed both their disks.

## What it gains

A prototype was timed in single runs on a noisy machine, at 169,000 events/s. It saved 1.1 µs of a node's 16.5 for an event on the `deep` state, and 3.3 of 23.5 on `aged` with 2 GiB.
There the records had more room, and loads fell from 42 to 22 for 100 events. The median second's p99 was no worse. One run of three had a stall with refusals, which nobody explained.

The change itself was compared with the same build counting all keys. On one seed's 160,000 events, each node had these:

| | all keys | two of three |
| --- | --- | --- |
| touches that didn't wait | 869,000 | 563,000 |
| resident records | 998,000 | 665,000 |
| their bytes | 37.7 MB | 25.3 MB |

Three pairs of runs in turn had three nodes and the generator on four cores of a crowded machine, on a `deep` state of a million cards. The 38,000 events/s overloaded both builds, so the latencies say nothing. No answer was wrong.

| | all keys | two of three |
| --- | --- | --- |
| µs of a node's CPU an event | 14.9, 17.2, 15.1 | 14.5, 14.2, 14.3 |
| answers that were `ok` | 93%, 64%, 91% | 98%, 92%, 96% |

## What it costs

The prototype was timed on a quiet machine, on `deep` with 10 million cards and TLS, for 21 s. It ran twice, and the build before it once: that one's other run was on a starved host.

| case | | all keys | two of three |
| --- | --- | --- | --- |
| 330,000/s from four Go clients | µs of a node's CPU an event | 12.0 | 10.8, 10.8 |
| | p99 in ms | 2.62 | 3.10, 2.80 |
| 169,000/s from 1,000 callers, the leader killed | p99 | 2.11 | 38, 117 |
| | the worst second's | 9.8 | 95, 168 |

Both runs with a kill had four seconds over 10 ms, from the kill on, and one refused 94 calls. **The cause wasn't found.** By its rule the prototype takes on no keys while one peer serves.
Whatever stalls only one survivor's workers or cover now reaches the callers, where the other survivor used to hide it. One guess was that the follower's cover waits for the log after the election.
The finished change showed no such wait at 15,000 events/s, but that was on cores too crowded to show a tail. One pair of runs with a kill there had a p99 of 10 ms with all keys, and 40 with two of three, which also had 19 times the steal.

The finished change hasn't been timed on a quiet machine, and neither has a pause, a slow node or scarce memory. The next step is a timeline of the seconds after a kill, by stage and by survivor.

## Dropping the left keys

A replica must drop the left keys' records when it begins to leave them, since they go out of date. But a member's hash doesn't name its key.

| option | outcome |
| --- | --- |
| Drop all members, while requests wait | The prototype. It stopped a 512 MiB node's workers for half a second, and that grows with the records. So the seats had to do it 30 s apart, and never during an erasure |
| Mark the left keys' members in their slots, and drop them in the background | Not built. Five places insert records, and each would have to mark them. The audit and the next taking on would have to allow for a pass that is half done |
| **Give each worker a second table for the left keys** | Chosen. Leaving hands that table to a job, which frees it. Nothing is searched, and the other keys' members stay |

The second table exists only while its keys are counted, so a healthy cluster pays nothing for it. It takes its memory from the first as it grows, and not at once, or the first would evict a third of its records in a hurry.

Touches that wait in that table end without values, which the peers give. Letting them finish looked tidier, but is wrong: the stream goes on past later rows on their keys, so a late load could bring a copy of the very event that waits.

## Taking them on

The runs have all keys, so only the rows that they lack must be folded, and requests wait for that. The prototype folded all of those, which is up to ten seconds' worth.
Now the stream first takes steps, for as long as each halves its backlog. Real nodes had 40,000 events/s when two of them were paused, and the third's requests then waited 46 ms. That was a single run.

| a replica takes on all keys when | why |
| --- | --- |
| both peers are gone | Its `stale` values are then all that a caller can get |
| one is gone, and the other has damaged runs, or declines requests | That one still stores and covers, so the shard used to answer in full |
| one is gone, and the other has finished no answer for 750 ms | Its workers may hang, or it may lack the log that its cover needs. It says so in its beats. The rule goes by the result, since the causes are many |
| its counters started for another seat than it got | Two replicas would leave the same keys |

It waits three beats first. The prototype didn't, and a node that had been paused itself then missed both peers on waking, and took on all keys for nothing.
A replica whose own disk hangs takes on none. The simulator showed that with all three disks hung, the fold never ended, and `stale` values became `unavailable`.

## A double count that the prototype had

The stream trusts the judge that an id was new, once the row's command is complete. A retry whose first copy is on the disk gets its verdict late, and its touches wait for that.
But a row whose keys are all left has no touch. So its command was complete at once, the stream took the retry for a new event, and a provisional run counted it twice until the recompute.
This was found by reading. The property test's usual 100 seeds miss it, so it has a test of its own. A command now waits for its verdicts whether or not a touch does.

## Replicas that used to say nothing

A replica gave no values if the others had recounted for more erasures, or if a write was old and already logged. Both relied on any one peer having all values.
In the first case it now sends them after 3 ms, since its peers may leave keys. Where they do, a caller that misses one of the others gets a prompt `erasing` for an affected key that only the missing one could give, where it used to get `ok`.
In the second it reads them if the caller has sent the events again. And a replica answers a read even if it leaves all its keys, or the caller would take it for dead.

## What is weaker

A caller that reaches only one node of a healthy shard gets a third of its values as `unavailable`, and not `stale`. So does any caller of a lone node, until that has taken on the keys.
Where one peer is down and the other stops giving values, calls wait from half a second to over a second for the same.

## Tests that failed

| tests | cause |
| --- | --- |
| Five on cover and replaced holders | They let only one replica be covered, on purpose, and need its values for every key. They hold with all keys counted, which is the default |
| One on a replica that can't sweep | The weaker case above. It holds with all keys counted, and a second test holds the new rule |
| An observer that returns | It passed by its seed, and failed on 5 of 12 with all keys counted. An idle shard spoke to its observers only once a minute. [A restarted observer now asks](bugs/observers-an-idle-shard-told-a-restarted-one-late.md), and the test is unchanged |
| Two full disks | Likewise: it failed on 9 seeds of 300 with this change, and 8 without. Such replicas return for a moment now and then, and the call now begins in a long pause |

That was the whole simulator with every replica leaving keys. Five kinds of seeded run and a dozen scenarios now do so, and each rule has a planted flaw, but for the stream's steps.

Once leaving keys was the default, all scenarios were switched to it. Eight of 561 failed, none through a fault in the product, and two of the simulator's 172 planted flaws were no longer caught.

| tests | cause | now |
| --- | --- | --- |
| Four on cover and on a needed replica | They need one replica's values, and it left their keys. Others of that sort had passed by the luck of their keys | All choose keys that it counts |
| Three on replaced holders | Not the cause that we gave above. Their caller hadn't heard of the new holder, which so missed a frame that the stage forbids it to fetch | The caller is told |
| One on a replica that can't sweep | The weaker case | It keeps all keys, and its name says so |
| The flaw `strict-one-round` | Of three attempts in a circle, one now takes its values from the replica that has seen them all | The test runs both ways |
| The flaw `entry-reused-though-counted` | A seeded run had caught it, and now looped on the overwritten rows | It has a scenario of its own |

Choosing the keys showed a wait that luck had hidden. If a node dies while another catches up, calls on the survivor's left keys end 1.2 s after the death, where its other keys need under 0.4 s.
The survivor counts on the dead peer for 750 ms, waits three beats, and is then asked again. We first guessed that the laggard claimed to give values, but it doesn't. The wait was a stated limit, and [has since been fixed](bugs/0.6-K34-left-keys-waited.md).

## The finished build, timed

One later run of 24 s had the finished design, 1,000 callers at the peak, a calm host and a killed node. Its p99 was 14.6 ms, five seconds were over 10 ms, and the worst had 47.
That is better than the prototype, and still far from the 2.11 ms without it. So it stays off. [The timings](timing-0.6.md) have every run.

## The default

Later runs had 1,000 TLS callers at the peak on `deep`, with 10 million cards and 20 GiB. The heap's room was now ready before the load.

| single runs | p99, ms | |
| --- | --- | --- |
| a kill, 36 s, all keys | 2.64 | the kill's second had 6.9. Workers took 1.46 cores, and were displaced for 108 ms a second |
| the same, two of three | 2.30 | 2.8; 1.00 cores; 3 ms |
| a kill, 110 s, two of three | 4.61 | one second of 40 ms soon after the kill, and 7,766 refusals in the last two |
| a kill, 170 s, two of three | 4.61 | no slow second at the kill. The three worst had 74 to 128 ms |
| HTTPS, no fault, 60 s, two of three | 1.86 | with all keys, three runs of nearby builds had 2.78 to 15.0 |
| 330,000/s on 60 million cards, all keys | missed | refusals from 33 s on |
| the same on a later build, two of three | 14.5 | all `ok` for 90 s, and the recompute kept up |

**The kill isn't what hurts.** In the run of 170 s, the nodes' logs showed that each of the three worst seconds was a collection of garbage on a survivor. No other replica has a third of the keys then, so nothing hides whatever holds its workers up.
The earlier runs' nodes [began with the least room for their heaps](rare-collections.md#once-in-100-seconds), and grew it through several collections in just those first seconds. That is the likely cause of their tails, but they have no log of collections to prove it.
The refusals came when a node's first collection under load was due, in a build that would then have cleared gigabytes beside its second worker. That is unproved too, and didn't recur once the room had stopped growing.

On six cores the tenth that it saves decides whether the jobs keep up, and so it is on. Before that, two seeds of every kind of simulated run were tried with every replica leaving keys, and none failed for it.
