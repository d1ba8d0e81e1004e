# After a resharding, a row was outranked in every import

**Found by** a tester. After `shards 4`, `import --complete` reported the same rows as outranked on five runs in a row, so the manual's "run it again" never closed the gap. No count was wrong. Release 0.5 has it too.

**Cause.** A row is outranked only until it is stored. The import asks each shard about the keys that it holds, but the shard compared the row on every counter that the row's fields allow.
If a card's `distinct` needs the device, the card's shard also compared the device's own sum. A shard that had given that device away still had its earlier copy, and never gets a later one. So the row lost there for good.

The tester's scene had five copies of each id, which suggested that the id files' short lists had a part in it. They have none: one copy before the move and one after are enough.

**Fix.** A shard passes over the keys that aren't its own.

That alone would hide corrections from an import that outlasts a move, which goes on asking the former shard. So the import dates its questions by the map that chose the shard, and a question from before the last move is answered as it used to be. The next run has the new map.
Sending the groups with each question would be more direct, but is a change of the protocol.

**Tests.** `roundtrip.ARowIsOutrankedOnlyOnceAfterItsKeyHasMoved` failed before, with 6 of 64 rows outranked on the second run. `inspect.AKeyThatHasLeftIsComparedOnlyForAnImportFromBeforeItsMove` holds the exception.
