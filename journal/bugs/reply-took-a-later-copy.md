# A reply took a later copy once the earliest had left the window

**Found** by the independent check. Send an id with an amount of 5, and 20 minutes later send it again with 7 and a new time. The reply's sum over a day was 5, and its sum over ten minutes 7. Both must be 5.
The same went for a distinct member, every extreme and statistic, calendar windows, a sum with `reset_on`, and `backtest`. By their code, all three releases had it.
Reads, stored figures and `explain`, also with `--at`, were right, since they add no scored event. So was `exclude_current`.

**Cause.** A reply always includes its event. Where the counted copy lay before the window, the verdict said only that, and the worker added the row at hand.
Two naive recounts had been written from the same reading, so they agreed with it.

| option | outcome |
| --- | --- |
| Say that a reply takes its own copy | Not taken. Two windows of one reply would disagree on one event's amount, and a resend could choose it |
| One earliest copy for each key | Not built. Features of one key have different filters, so each has its own earliest copy |
| **The verdict carries each such feature's earliest copy** | Chosen. It did already for `exclude_current` and `reset_on`, and the worker loads their members. The record is read once more for each |

A new id and an identical retry get no such verdict. Nor is a copy carried if it equals the row in what the feature takes, as when only an outcome is added.

**What stays.** A copy is kept for its feature's window and id memory, and after that the log, a guest's shard or a backfill may let it go. A chain of resends can be longer than any retention, so a reply takes the earliest copy that is still remembered.
The first strict recount asked for more, and failed on two seeds, whose copies were 49 and 114 days old. It now accepts the copy after one that has expired or been pruned, and no other.

A feature that counts an earlier copy, but not the one being scored, doesn't get the event back once it has left the window. The reply includes the event as it was sent.

**Tests.** These failed before the fix: the three in `latecopy_test.go`, `counters.EveryReadAgreesWithARecountWhateverThePathsAreDoing` and `backtest.EveryReplyEqualsARecountOfWhatHadArrived`.

| checker | why it had missed the bug | now |
| --- | --- | --- |
| the fault test | It let a value take any copy that had been sent, and a dated copy differed in its time or in a field, never both | A copy that is later than an acknowledged one may not count, and copies differ in both. Without the fix, a short run had 9 wrong values of 241,104 |
| the simulator | All copies had one amount, and none was sent after its window | The kind `outranked3` sends such copies. Without the fix, three seeds of three failed |
| the load generator | Its retries have the same fields, and it checks no feature that takes a time | Unchanged, since both readings give it the same bounds |
