# Trying to break the assumptions

**Problem.** Thirteen known wrong answers were said to have no fix, each because two different histories look the same. Three such arguments had [claimed too much](what-no-node-can-tell.md) before.
So before any became [a stated assumption](../docs/limits.md), a model that hadn't written the argument looked for two things: evidence that the argument leaves out, and a refusal or flag that costs sound users nothing.

The bar was the rule for this release. Where a cluster would have to guess, it flags or refuses, and nobody adds a detector. Only what is marked as measured comes from a run; the rest is from reading the code.

| case | outcome |
| --- | --- |
| A title runs on into a cell | **Gave way** for the usual join. It is refused now |
| All amounts are whole dollars | **Gave way** if they are written as `20.00`. That needs `--scale` now |
| A restored copy lacks later erasures, and an erasure misses spellings of 0.1 | Hold, but the commands knew and said nothing. They say so now |
| The secret and tombstones | Stay as limits, but by choice: the argument claimed too much |
| All others | Hold |

## Mistaken files

**The argument:** each mistake has the bytes of a sound file.

That is true of the bytes, but the importer didn't accept all those sound files anyway. Measured, on two reports that each have a title above the header:

| the join | before | now |
| --- | --- | --- |
| The first report ends its last line | exit 1, since the second title is a bad row | refused, with nothing loaded |
| It doesn't, so the title runs on | **exit 0, with the device `d1Report for March`** | refused, with nothing loaded |

So the careful user got an error, and the careless one a wrong key. **A second header in a file with a title now needs `--joined`.** That looks only at whole lines, and never inside a cell.
A titled file is read to its end before any row loads. `importer.ATitleThatRunsOnFromALastCellLoadsNothing` failed before.

It isn't quite free. A titled part that is joined to one without a title was sound, and now needs the option. Two tests had such files. We accept that, since parts usually come from one program.

**Whole dollars.** The argument compared `12` with `12`. But a database or a spreadsheet writes money as `20.00`, also when no amount has cents, as with withdrawals or subscriptions. Import read those places and threw them away.
Measured: `20.00` in CSV or JSON, and a Parquet decimal with two places, each loaded as 20 with no message. **Two or more places after the point now need `--scale`,** as a fraction does. `importer.WholeAmountsWithPlacesForCentsNeedAScale` failed before.

One place doesn't count, since a data frame writes `1299.0` for cents. Someone who keeps cents, or yen, in a column with two places has to add `--scale amount=0`. The other reading is wrong a hundredfold and can't be raised afterwards, so we ask.

| other attempts | outcome |
| --- | --- |
| Ask for `--joined` at every second header, which would also cover a title on only a later part | Rejected. Plain joins are common, sound and documented, and a header that runs on is caught by its row's width |
| Leading zeros: refuse a column of digits whose lengths vary | A guess. Account numbers that count up look the same |
| Whole dollars without places: always ask for `--scale` | Sound, but it refuses every import in cents that works today. The user who doesn't know the unit would pass 0 |
| A part without a header; a Parquet footer | No evidence. Nothing marks where such a part begins, and a footer has no checksum |

## Joined lists of erasures

**The argument:** `tok_2device` is a valid card. Here the trick above fails, since a list has no second header left to see.

| attempt | outcome |
| --- | --- |
| Warn of each cell that ends in an identifier field's name | It misses no join, but it is [the guess that we deleted](joined-files.md). Measured: of 100,000 random tokens of 24 letters and digits, 29 end in `ip` or another such name, and 120 if case is ignored. Every long list would warn |
| Erase both readings | `philip` would erase `phil`, for good |
| Ask the cluster whether the cell has events, and its stem has | A detector, and it misses the second list's identifiers if the stem has none. Sound lists are full of identifiers without events |
| Refuse a list without its last line end | Lists from one program all end alike, so the joined file lacks it too, and this catches most joins. But sound files that editors save so would be refused, and a join that ends its line still passes |

The last attempt showed that the usual case isn't silent: it already got the warning of a missing line end. That spoke only of a cut file, so a user would check the last cell and go on. **It now names the join too.**
What stays silent is a list without its last line end, followed by one with it.

## A restored cluster, and what its source takes later

**The argument:** a copy has the same bytes whatever its source does next. But the restored cluster does know that it is a copy, so it could flag.

| attempt | outcome |
| --- | --- |
| Leave the gap open until the operator says that the source has stopped | Sound, and it exists: that is a standby, and `promote --yes` is the word. For every restore, it would leave test copies and merged clusters flagged for good. Their only way out would be `accept-loss`, which also ends the flags on the real gap |
| End the gap at the restored cluster's first live event | A guess. One test event ends it early, and callers often move over one by one |
| Look at the backup again later, to see whether it has grown | It has grown only if its command still runs, and `restore --follow` does that already. An export has nowhere to look |

**Holds,** and the manual points to the standby.

## Erasures that a copy or an accepted risk undoes

| attempt | outcome |
| --- | --- |
| Have `erase` wait until the cluster's backup has the tombstone, as it does for a standby | It would fail all day for those who back up nightly, and helps no export |
| Have `erase` wait for every node, so that any one disk has the tombstone | That is `--wait`. As the default, one dead node would stop all erasures |
| Say it | `accept-loss` did. **`restore` and the import of an export now do too** |

**Hold.** An erasure that no surviving byte records can't come back.

## Spellings of release 0.1

**The argument:** no erasure can list every spelling of an email. That [holds](what-no-node-can-tell.md#spellings-of-the-first-release), but the cluster knows until when it may have such events, and `erase` reported plain success.
**It now says what may be left,** only for an email, and only while the log reaches back before the upgrade. An exit status of 1 was the other choice. It would fail every such erasure for two months, with nothing that the user could do.

## Disks that go back

**The argument:** they look like disks after a power cut. [Earlier attempts](what-no-node-can-tell.md#most-disks-go-back-unseen) covered file systems, clocks and callers, and [another](waiting-for-observers.md#copies-from-before-the-fourth-node-joined) the copies from before a join.

| attempt | outcome |
| --- | --- |
| The backup | **It knows,** and since [breaks](breaks.md) it has the values flagged. So the assumption is narrower than it was: the backup must be silent too. A resume can't wait for it, since the command may never run again |
| Flag every break, as a setting | Each power cut would need an operator. One who restores snapshots knows of it, and has the file `lost` |
| For removed nodes on old copies: a note on the machine, outside the folder | It survives a restored folder, but not a restored machine, or a start elsewhere. And it would stop a rightful restore of the whole cluster |
| For those: their certificates | Callers check only the authority and the name. Refusing removed nodes would need a list that reaches every caller |
| For those: the live cluster calls former addresses | [Rejected before](bugs/0.4-short-6-removed-nodes-run-beside-the-cluster.md), and rightly. Those addresses may be anyone's |

**Hold.**

## A region that was never down

| attempt | outcome |
| --- | --- |
| The old region flags its values once it hasn't seen its standby's backup for some seconds | That is a lease that only flags. Every outage of the store would flag a healthy region, and the promoted one would still lack the old one's events |
| The promoted region keeps its gap open until it sees a final backup | In the usual case the old region is gone, and that never comes. `accept-loss` would then end the flags on the real gap too |

**Holds** without a third party that both regions must ask.

## Bad memory

We found nothing beyond [the earlier attempts](what-no-node-can-tell.md#bad-ram). Counting each event twice on one replica would catch a flip while it counts, at twice the cost, and miss one in the coordinator. Memory with error correction catches both. **Holds.**

## Keys under Helm

**The argument:** root has one node's key, which is an admin's, so the others add little.

We first thought that wrong. A certificate makes an admin only while the map has a node of its name, so with one key for each machine, removing the node should end the break-in.
But a removed node's key can still call as a peer, and claim another history or another cluster, which flags or stops this one. So the remedy is a new authority either way, and the manual now says so. **Holds.**
[That has since been fixed](bugs/0.6-K61-a-removed-nodes-key-stops-the-cluster.md), so separate keys would now add something.

No refusal or flag applies. A Secret for each pod needs a StatefulSet for each, and a migration of installed releases.

## The secret and tombstones

**The argument:** hashes can't be made again, and an export of any age may return. Both claim too much.

- A new secret could hash the old hashes, or a cluster could count under two secrets for one retention. Users can do the latter today, with two clusters.
- No window is longer than 400 days, so in some years no import could load an event that a tombstone covers.

Each is a feature with a new stored form, and neither case gives a wrong answer. They stay as limits that we choose, and not as things that nobody could do.
