# Gaps: history that an import or a backup lacks

**Problem.** Four things were documented with a warning and left as they were:

1. A restored cluster called a feature `ok` whose window the backup didn't cover, though its source had said `unavailable`.
2. A window that was added after an import had left out rows as `expired` was `ok` and low.
3. The rejects file, which an import writes unasked, held raw identifiers.
4. A restored cluster knew nothing of its source's erasures.

In each, some part of the system had the knowledge and dropped it. Only the chosen options below were built.
Testers later showed several of the prices below to be wrong answers, and those choices were changed: [keeping the version](bugs/K16-coordinator-missed-a-gap.md),
[when a restore's gap begins and ends](bugs/K13-K14-K15-the-gap-of-a-restore.md), [how far closing reaches](bugs/operator-1-complete-vouched-too-far.md), and [one note on one row](bugs/operator-14-cut-backup.md).

## Where a cluster keeps a gap

The definitions already said from when each added field and event type is complete (`Additions`), and a feature from when it is whole
(`WholeFrom`). A gap is the same fact about a name that has always been declared, so it is stored there. No format changed, and
clients of earlier versions flag the feature too.

| option | why not |
| --- | --- |
| A new version of the definitions for each gap | Every shard would log it, couriers would upgrade events, and exports would lose their cheap removal of repeats. Only coordinators ask whether a feature is whole, so the map changes within a version, as it does for progress |
| Load expired rows too, and let the log's expiry tell | Sound, and needs no note. But a year's file would take twelve months of disk on a cluster that is sized for one, and each restore would renew the old events |

The price of keeping the version is that replicas don't refuse a coordinator which has yet to hear of the gap. It learns with its next reply, or within
250 ms if it is idle, and the import waits twice that long before it returns.

Before, importing again made the longer window right. Now the feature would go on waiting, and the cluster can't tell that a second file has
what the first left out. So the operator says so, with `--complete`. That also ends the wait for a window that is longer than the log, which had no remedy.

## How a backup carries it

An export is one row for each copy, and people pipe it through other tools. A header row would break their counts, Parquet's metadata
has no twin in JSON Lines, and a second file gets lost. So the note is one more member of the first row.

At first it was there only when the source knew of a gap. But a source can't name a field that is declared after the export, so last week's backup with today's feature file read `ok` 0
for the new feature. A second reader found that. Now the note always lists the declared names, and any other is lacking until the export. So is a field whose kind has changed, or that the import ignores, which a third reader added. The price is that two exports of the same events differ in that member.
The same reader showed that an import which stopped never noted the gaps of the files that it had finished, and that `--complete` on an empty pipe cleared every gap.

The source first claimed to be whole only for its longest window. But importing a young cluster's backup into that same cluster would then have
taken a longer window, added since, out of service. So the export asks whether any log has expired anything, and again after reading each.

## The time since a backup

This was first listed as inherent, because flagging would leave a restored cluster without answers for a month. That was wrong: with 1 event before a backup and 49 after, the restored
cluster read `ok` 1, and a fraud check can't tell that from a quiet card. The month needed a way out, not silence. So a restore is a gap in every event type up to the import's end,
which `--complete` fills and `accept-loss` gives up. A gap has no start, and needs none: windows have no upper end, so one that begins before the gap's end overlaps it.

The hard part is to tell a restore from a cluster's own export, which must change nothing.

| option | verdict |
| --- | --- |
| A `--restore` flag | Whoever forgets it gets the wrong answer |
| The cluster is empty, or younger than the export | Traffic may come first, and a standby may be older. Released clusters don't know their age either |
| The note names its cluster | Chosen. With no id, or hashed rows with no note, it is a restore: a needless flag has a remedy, and a low count has none |

An empty Parquet export still has the note's column, which is enough. The gap is noted with the first row, in case the import is killed, and again at the end.
It gets no slack for events dated ahead, which would double the wait of every 1m window for a restore that follows its source's last event within a minute.

In JSON Lines an export without events is an empty file, and restoring it gave `ok` 0 where the source had gone on to 3. A row for the note would break the count of rows,
and flagging on any empty file would stop a live cluster whose nightly job had nothing to load. Flagging only a cluster without events would miss a restore that follows the traffic.
So it is refused like other input with two meanings, and `--empty` settles it. An empty file among others with rows passes, since Spark writes such parts.

Closing gaps used to set them to zero. Once that follows every restore, it would also forget that the backup reached back only 30 days, and a 90d window that is added later
would be `ok` and low. Keeping the two gaps apart needs a new member in the definitions. Instead, closing moves a gap back to the oldest event that an import could have loaded.
The price is a second `--complete` for a longer window on a cluster that did have everything.

## The rejects file

Dropping the row wasn't enough: with a shifted column, a reason quotes a card number as a bad time or type. The file now leaves out all that a
reason quotes, but for names of fields and columns. The five examples on the terminal keep it, since a typo can't be found otherwise.

## What is inherent

| case | why |
| --- | --- |
| A restore from a backup that is older than an erasure | The backup was written first, and the cluster that had the tombstone is gone. Nothing that is restored can know |
| Counts during an import | Rows that have yet to arrive were never acknowledged, and flagging would stop a live cluster for each import |
| Events that the source takes after the import | The two clusters never talk, and the files were written first. A gap without an end would flag every restored cluster for good |
| A majority of disks that go back in time together, or all folders empty | No evidence of the later state is left anywhere |
| The secret that a Go client is given | It hashes in the caller so as to save a hop. The roles `read` and `record` exist for callers who shouldn't have it |
