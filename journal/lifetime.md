# Lifetime windows

**Problem.** Six of 62 published fraud rules ask whether something has ever happened, such as a card at a merchant. The longest window is 400 days, and it keeps the whole log for 800.
Keeping only the counts isn't enough: a rebuild, a move of keys, an erasure, the audit and a restore all work from the log.

**Choice.** The log keeps the few rows that the counts rest on. A shard's leader reads each stretch of the log once it has left the longest window, and logs those rows again as **carried** copies.
Expiry waits for that. So "the counts are a function of the log" stays true, and every reader of the log works as before. Only extremes can be kept so, and the feature file refuses the rest.

## Options

| passed over | why |
| --- | --- |
| Spare those rows when old segments are pruned | The log would never again be a suffix. Raft's snapshots, copying a peer, the id files and backups all rely on that |
| Keep every row, slim | It grows with the events and not with the keys |
| Let an event's home decide what to keep | Only the key's shard knows what beats it |
| Keep the best of each stretch | A key would have a row for each stretch in which it was seen |
| Drop a row once three better ones exist | Live copies may lower all three |

## Which rows are carried

A carried copy's id spells its original's hash, so the two are one event everywhere. For each key and feature, a stretch keeps:

1. **Its best event, unless another will always do.** For a time, any better event does: a live copy can make that earlier, but never as early as the stretch.
   A later amount may still be lowered. So a `max` or `min` has a hidden twin that counts only carried copies, and only that can outdo a row.
2. **A copy that beats one which is logged later.** Otherwise the loser would count once the winner had expired.
3. **The winner over any copy that is carried.** A row that one feature needs may be a loser in another.
4. **A loser from before the last move of keys, if it would be the extreme.** The giver may not know that it has lost, and goes on carrying it. [The second reading](second-readings.md#two-wrong-lifetimes) found that.

## What the tests found

The first version passed every scenario that was written by hand. `TestALifetimeOutlastsTheLogAndIsCountedAfreshFromWhatIsCarried` and the simulator's `lasting` kinds then found these:

| flaw | now |
| --- | --- |
| The twin went on counting a carried copy after an import had displaced it, so both were dropped | The winner is carried, which corrects the twin |
| A loser passed for a winner, since the winner's carried copy wasn't yet in the exact runs | Copies in earlier entries are looked up too. The log keeps them until the runs have their carried copies |
| A row that was carried for a filtered `min` came to count in a `max` | Rule 3, repeated until nothing is added |
| The log may expire in the middle of a stretch, between a winner and its loser | Rule 2 goes by entries, and not by stretches |
| For an id with many copies, the id files listed the oldest of two equal winners | For lifetime groups they list the newest |

## Backups

A backup drops a part by the times of its events, and a carried copy is old when it arrives. So with lifetime features it also keeps its parts by their rounds, from the time that every shard has carried.
One that has missed events vouches for a later `since` until the shards have carried those. That reckoning had holes, and [a proof](proving-since.md) has replaced it.

## Exports

`import --complete` used to move every lifetime's `since` back to the earliest row in the files. [An outside check](checking-0.6.md#the-fourth-check-everything-at-once) showed that this is wrong for an export, in two ways.

- The earliest row may have been carried for another feature. So a feature that was added later, or that the source never had, claimed years for which it had nothing.
- An export has only homes. A backfill gives a key's shard a new row that is no home, and that row is carried a longest window later. Its home may expire long before.

Now the export's last note lists the features that it can vouch for, with their `since`. It asks the shards how far they have carried, as a backup does. Any other feature covers only the time after the export's gaps.

We passed over exporting the uncarried rows too. That would keep the values, but it needs a change in the nodes, and doubles an export for a month after a backfill.

## Cost

An event took 17.2 µs of a node's CPU on cold keys and 15.2 on hot ones, against 17.6 and 16.7 for a sum, by [the method for last values](last-values.md#cost).
A cluster without such a feature reads no stretch and logs no step. The carrying itself [was timed later](bugs/0.6-growth-3-carrying-falls-behind.md).

## Left

- Keys are never forgotten, and each row is logged again once in every longest window. With only lifetime features that is about daily, which will matter at hundreds of millions of keys.
- A shard that has given keys away goes on carrying their rows.
- Lifetime groups don't regroup, since only a key's own shard has its rows.
- An import that lowers an old maximum can't bring back a runner-up that has expired. Release 0.7 [flags that, and has changed the judge](late-copies-in-lifetimes.md).
