# `--memory` didn't bound the process

This covers stress-1, stress-3, storage-3 and storage-4, which earlier testers found, and K22, K29 and K55 from the list of known bugs.

**Cause.** The budget counted what was easy to count: rows' bytes, places in use, and 1 KiB for an id's history. Nothing tested the process as a whole, so whatever else grew went unseen.

## What grows with input

| structure | before | now |
| --- | --- | --- |
| free places of records (stress-1) | served only their own size class, and weren't counted | the emptiest chunks are emptied once a quarter more than the records is unused. The budget charges that quarter |
| long records' pages | | charged with the records |
| records that the stream has yet to make evictable | no bound | what passes their room counts as the stream's backlog, and is evicted without waiting for more rows |
| the history of an id that is sent again (storage-3) | several KiB, until its row left RAM | forgets its chains after the verdict, unless it has over four copies in RAM. The rest is charged to the row's batch, and so to the backlog |
| the history of a row that is only scored (stress-3) | never freed in a minority | ends with its verdict |
| the history of one id on many keys (K29) | lasted while copies came | charged by the key, and gathered afresh once a third of its rows have left RAM |
| histories in a fold (storage-3) | one for each repeated row of the step | 2,048 copies at a time |
| touches and verdicts that wait for the disk | bounded by 16 MiB of rows, which take many times that | a quarter of the share, and an eighth for rows in bulk |
| an erasure's ids (storage-4) | a map entry for each event, then all their rows at once | a map of 1/32 of the share, which spills into a Bloom filter. The log is then searched for the other copies |
| the runs' filters (K22) | all in RAM | copies for up to 3/8 of the share. The others are mapped from their files, and written line by line from the table's blocks |
| an import's question about earlier copies | twelve at once, each with 16,384 events | two at once, in parts that follow the share |
| an erasure's keys and members | no bound | a list of 1/32 of the share, and then [a filter](erasure-corrected-all-keys-at-once.md) |
| **the runs' block indexes** | 16 bytes for each 4,000 on disk | the same. They are taken from the records' share until that is 1/8 |
| **one id's copies within a fold** | a step's worth | the stream's backlog bounds them. An erasure's sweep still takes a whole step |
| imports' chunks | up to 16 on a node | [as many as fit](import-chunks-outside-the-memory-bound.md) |
| the keys whose extremes lost a copy | noted until the next recompute | as an erasure's |

[Callers' buffers](../../docs/security.md) have bounds of their own.

## Results

| script | bound, MiB | before, as reported | after |
| --- | --- | --- | --- |
| stress-1 | 256 | 960 | 149 |
| stress-3 | 256 | 910 | 105 |
| storage-3 | 512 | 993 | 233 |
| storage-4 | 256 | killed at 450 | 109 |
| K29 | 256 | over 320 | 169 |
| K55, lasting overload | 128 | 187 | 156, of which about 25 are the program's own file |

The last still fails its script, which allows 141 and counts the pages of files. So small a bound is mostly the process's fixed needs.

In a shortened run of K22's script, a node of 64 MiB had 39 MiB of its own after a restart, and 64 MiB of files' pages.

## What went wrong on the way

- The scripts passed while the new test of the real process still took 300 to 670 MiB of 128. Its features have amounts, so `import` asked about earlier copies, and that check was new and unbounded. A heap profile showed it at once.
- Taking a fold's copies in the order of their ids would have read every log entry again for each 2,048 of them. They go in the order of their older copies' entries.
- An erasure's keys can't simply be corrected in steps. Once the new runs are published, a read no longer finds the erased member by which it flags a value, so all the keys must be put right at that moment.
  Dropping every resident record would do, but the rows that the runs lack must then be counted again while requests go on. That wasn't tried.

## Costs

- Records get a fifth less room, for their unused places. Taking or giving a place updates its chunk's count.
- A third copy of an old id reads the log again, where it used to find the history.
- A mapped filter's line may straddle two cache lines, and a look-up waits for the disk if the system has dropped the page. At first it was checked only when its run was opened, and an unreadable page ended the process. [Both were then fixed](K22-damaged-mapped-filters.md).
- `BenchmarkAnEvent` shows no change beyond its noise on a busy machine. With every filter mapped, checking an id took about 460 ns instead of 320.
- An erasure with more events than its map holds reads the log once more.

## Tests

`cmd/velocity/memory_linux_test.go` holds real processes to 1.1 times their bounds.
The parts have `inline.RecordsThatGrowTogetherLeaveLittleUnused`, `ids.ScoringStoredEventsLeavesNothingBehind`, `ids.TheIndexOwnsUpToItsHistories`,
`runs.FiltersWithoutRoomAreTheSameAndStayInTheirFiles` and `counters.ASweepCorrectsTheOtherCopiesMembersWhenItsIDsDoNotFit`.

The runs' block indexes [were bounded later](K55-indexes-outgrew-the-memory.md).
