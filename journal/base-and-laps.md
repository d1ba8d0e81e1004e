# The base and its laps

**Problem.** Runs were cut only by time. At Tallowmere's density a cold key was in about seven. One merge ran at a time, and the largest took hours,
so in a simulation the number of runs settled above 400. A real node with 344 answered 70% of 55,000 events/s.

**Choice.** Old runs go into a base that is cut by key. [Counters](../docs/formats/runs.md#the-base) describes it.

## How it fits the code

| question | answer | why |
| --- | --- | --- |
| Where do the slices live? | Behind one run without a file, at the head of the set | Every job retains its set. With 2,400 slices in it, that would be 2,400 atomic additions on the loop. Folds, audits and exports needed no change |
| How are they cut? | In *n* equal ranges, with *n* chosen for each lap | Hashes are even, so a key's slice is one multiplication, and the low half of the product is its place in the slice's filter. Cutting by size would need a search, and the cut must be known before the first of the two tables is written |
| What if the process dies? | The manifest has the lap's position and its slices so far | No other state is needed. A lap that has restarted gives no digest |
| When do old runs go? | Only through laps | Dropping them by the log's age was a second mechanism. A lap comes at least daily, which removes expired hashes sooner than before |
| When is a lap due? | At half the base's size, or after a day | By arithmetic, a growing base is then written three times over, and at its whole size twice. Half keeps more cold keys in one file. With ample memory it now [comes later](held-runs.md) |

## The policy, at full size

`TestRunsStayFewThroughAHundredDaysWithADailyBurst` plays the real policy with runs that are only sizes: one every 10 s, at 120 bytes an event, and 500,000 events/s for 30 minutes a day.
It assumes that a burst leaves merges a quarter of their speed, that merges don't slow each other, and that a merge saves a fifth. None of that was measured.
Each cell is the runs on average and at most, which is also the most filters that a key asks.

| events/s; MiB/s of a merge | 55,000; 100 | 55,000; 30 | 165,000; 100 |
| --- | --- | --- | --- |
| two merges at once, each of the newest six runs that are alike | 19, 143 | 40, 203 | 25, 153 |
| the oldest first and up to 32 runs, one merge at a time | 18, 208 | 75, 862 | 43, 357 |
| the same, two at once | 15, 153 | 29, 279 | 20, 166 |
| **three at once, each at most a sixth of the last; the lap's own runs merge too if they are many** | 14, 155 | 23, 201 | 19, 167 |
| for that one: the most, from six hours after a burst | 39 | 51 | 44 |
| minutes from a burst's end until 32 are left | 16 | 74 | 32 |

There are two laps a day, and merges and laps together write each byte 3.1 times more. The peaks are the burst's own 180 runs.

**Wrong guess:** that the old rule for choosing a merge would do once laps took the large ones away. After any wait it took the newest six, and so stranded small runs between larger ones, where nothing merged them.

**Wrong again:** that wide merges suit provisional runs too. A backlog of 100 was no longer recomputed and published bit by bit, which a test caught. They still go six at a time.

## Digests

The leader logs a lap's position, and each replica digests the figures as it writes them. Most records otherwise pass through a lap undecoded, so a digest should cost more than the lap itself. That wasn't timed.
A small base has a lap every minute under load, so a lap digests only if there has been no comparison for five minutes.
The next scan was at first due from that same moment, after 5 to 15 minutes. It then came before the next lap in 8 of 120 simulated runs, which cost a scan but no answer. It is now due after 7.5 to 12.5 minutes, and did so in none of the 120.
Laps end at different times on different replicas, so their rounds are kept apart from those of scans, and wait as long again as the lap took.

## Warm starts

After a restart the store reads its runs once, a range of keys at a time, and offers the workers the records with more than one event. Each range has its share of the room, so no second pass is needed to choose.
A worker takes an offer only if the key has been absent since the runs were read, which its [filter of evicted keys](cold-loads.md) tells. Members aren't offered, since a member's record doesn't say which worker has its key.
A node with 3.5 GB of runs and ids was ready after 17 s. By arithmetic, Tallowmere's would take about half an hour.

## Left

- An erasure still makes all runs again without a base, and then takes a lap.
- A lap is one thread.
- Features on one key still have a record for each change that added them.
