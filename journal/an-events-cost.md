# What an event costs a node on the deep state

**Problem.** Over three minutes at the peak, an event cost a node of the [deep state](deep-state.md) 17.6 µs. The aim was 10, and the roofline is about 5.
At 330,000 events/s, nodes of six cores served for 30 s and then refused calls.

**Result. The aim is missed.** An event cost 15.6 µs in one run of a minute at the peak, with all that it left to do. In a test program the workers take 14 to 21% less, and a cluster folds each step three times in place of four.
With `--leave-keys` too, nodes of six cores took 330,000 events/s for 90 s with every answer `ok`, at 11.3 µs. But the p99 was 14.5 ms, and merges didn't keep up.

## The budget

One node was profiled for 161 s, with 10 million cards. The machine was crowded and the cluster overloaded, so the total is high, but the shares matched those of a quiet machine's profiles.

| µs an event | before | roofline | what it is |
| --- | --- | --- | --- |
| workers | 8.2 | 1.9 | counting 4.3, fetching 2.6, routing 1.1, of which tombstones are 0.3 |
| ids on the request path | 1.0 | 1.1, with the loop | a third is retries that have a new time |
| the loop and sending | 2.4 | | |
| the stream | 2.7 | 1.0, with the recompute | |
| the recompute | 1.2 | | a third of the steps, and reading the others' log back |
| merges of runs and tiers | 1.3 | 0.6 | only the first level. In the long run each byte is written 3.1 times more |
| packing the log | 1.3 | 0.2, with writing | |
| writing the log; the disk's scheduler | 0.4; 0.55 | | |
| fresh memory; the runtime; the rest | 0.35; 0.4; 0.4 | 0 | |
| all | 20.2 | 4.8 | |

A short run shows 12 µs since it ends before most of the recompute, the merges and the packing, and since a small state has smaller tables.

**The workers are bound by instructions, and not by cache misses.** That was the wrong guess of every earlier round. The machine has no hardware counters, so we counted with `valgrind --tool=cachegrind`.
An event took the workers and the id index 26,900 instructions, a fold 13,000, and a merge 6,400. Waiting for memory was about a fifth of the workers' time.
No function had over a tenth. Go spends about 10 instructions on taking a slice apart, and 15 to 40 on a call with many arguments.

## Why 330,000 events/s ended in refusals

It wasn't the memory bound. With 60 million cards and no loads at all, refusals began after 33 s. An event cost 16.5 µs, which is 5.4 cores of six.
The stream fell behind and was pressed, and then every Batch job rested: the recompute was 57 s behind after a minute. Only exact tiers are merged, so each step left one more filter for every new id to ask.
There were 22 runs in the end, and ids cost 1.6 µs in place of 1.0.

So a [turn no longer waits for a Batch thread](recomputing-in-turn.md#one-fold-for-a-turn), and accepting vouchers and merging tiers go on beside a pressed stream (`8b431f1d`). The latter wasn't timed alone.

## On a quiet machine

These are single runs, with 60 million cards and three nodes of six cores. CPU is a node's for an event, without polling, so it leaves out any work that was put off.

| build | case | `ok` | µs | p99, ms | the median second's | recompute behind, s | runs at the end | steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `c19855ee`, before | 330,000/s for 100 s | 94% | 16.5 | refusals | | 57 | 22 | 0.33 |
| `a816063e`, with the release's old profile and `--leave-keys` | 330,000/s for 90 s | all | 11.3 | 14.5 | 2.33 | 8 | 22 | 0.01 |
| `72309bf0`, before | the peak for 60 s | all | 20.2; 21.6 from idle to idle | 5.63 | | | 11 | 1.13 |
| `7dee5bbf`, with no profile | the peak for 60 s | all | 15.1; 15.6 from idle to idle | 2.29 | 1.98 | | 10 | 0.05 |

**The gain at the peak hasn't been measured on real nodes,** since the host starved the run before. [An earlier run](timing-0.6.md#three-minutes) had 15.6 µs in its first minute and 17.6 over three, and no run of three minutes has followed.

The run with `--leave-keys` has three changes at once, and that switch is probably half of the gain. In its profile the workers took 3.8 µs, the folds 3.2 and ids 0.75.
The stream was still pressed and waited for half a core, while the threads with cores of their own polled for 1.6. So the next gain there is in how the cores are divided.

## Each change

A test program loaded the base of 10 million cards into two workers, and gave them 3 million events in frames of 32. The same build varied by half from one minute to the next.
So the old and the new build ran at once on one core, and each counted its own thread's CPU. Each row is one such pair, and only its ratio means anything. Instructions are for an event.

| change | commit | ns, before and after | instructions |
| --- | --- | --- | --- |
| A turn takes the place of its replica's step of the stream | `66382f34` | a fold less in three steps: 0.9 µs by the budget | −4,300 |
| **Chunks of 2 MiB in a large table.** Every touch reads the list of chunks, which took 1.6 MB on a full node and missed the cache | `f017e2c7` | 5,358; 5,092 | the same |
| **A record's spot has four words.** With five, the compiler copied it through memory at every call. A new key also skips the tests that can't apply | `6bebc486` | 4,930; 4,543 | not counted |
| **The usual edit goes by positions,** and reads its totals on the way. The edit in place is gone | `11815e69` | 7,800; 7,488 | 26,900; 25,550 |
| **The usual touch is counted directly,** and its slot is sought once and not three times. Parity takes four words at a time | `1867acda` | with the last row, 8,347; 7,626 | 25,550; 22,100 |
| Decoding an event, and the usual key | `52750d73` | not timed | 22,100; 21,400. A fold: 13,000; 12,100 |
| Routing decodes a row once, and a login's account is marked once | `db460486` | not timed | 21,400; 20,700 |
| A merge keeps its cursors' keys side by side; a fold's open pages are arrays | `7f719761` | merges 910; 855, and 1,230; 1,129 | a merge: 5,900; 5,100. A fold: 12,100; 11,700 |
| The release's profile also has a node on the deep state | | not timed | no profile 20,750, the old one 20,070, the new 19,320. A fold: 11,590, 11,020 and 10,640 |
| all of the workers' changes, without a profile | | 8,539; 6,724, and 6,570; 5,677 | |

The instructions include 1,300 for SipHash that a CPU with AVX-512 doesn't need, since valgrind hides that.

Without the edit in place, an event in the same second as its key's last costs a regular card 260 ns in place of 246, and a card with a full record 382 in place of 312.
Any other event costs those 261 in place of 315, and 358 in place of 445. That is `go test ./internal/counters/record -bench CountA`, once.

## What lost

| tried | result |
| --- | --- |
| Prefetching a few touches ahead, so that misses overlap with counting | A small program did 78 ns of work on each random line of 2 GB. A step took 411 ns with no fetch, 157 with bursts of 64, and 243, 182, 165 and 163 with prefetches spread out 1, 2, 4 and 8 at a time. A prefetch that must walk the page table holds the core up like a read. So each page that an event touches costs 50 to 80 ns, and it touches about twelve |
| Routing and counting one group after another, so that branches repeat (`a953411d`) | 7,610 ns against 7,632 |
| `GOAMD64=v3` | 1% in the workers and folds |
| Merging 8, 10 or 12 runs at a time in place of 6 | In [the policy's test](base-and-laps.md#the-policy-at-full-size), each byte is written 3.0 times more in place of 3.1, and a key asks up to 18 runs in place of 14 |
| Fewer and larger parts in a fold's sort | 3,950 ns against 4,002 |
| No prefetch in dealing a fold's items | 4,816 ns against 4,157 |
| Writing a run's entry by positions | 713 instructions against 627 |

## Not built

| idea | µs, by arithmetic | why not |
| --- | --- | --- |
| The third replica fetches a step's files, in place of folding it | 0.6 | Since a turn is one fold, only one of three is left to save. It would send 170 bytes an event in bursts, beside the requests and often between zones |
| Sharing merges and packing likewise | 2 | The same, with about 500 bytes more for each peer. A replica's files would no longer be its own work, which the comparisons rely on |
| The coordinator vouches that a frame has no erased identifier | 0.25 | It takes a flag in every frame, and a rule for lists of tombstones that part after an accepted risk |
| A short way for a retry that has a new time | 0.25 | It would be a second copy of the rules for traces |
| An absent key of a short window skips the runs that are older than that | none on `deep`; perhaps 0.5 with a dozen old runs | A run would have to store its newest event's time |
| The usual edit in assembly | 0.5 | It would be a third copy of the record's format |
