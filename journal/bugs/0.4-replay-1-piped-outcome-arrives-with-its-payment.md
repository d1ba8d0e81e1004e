# An outcome that was imported within a second arrived with its payment

**Found by** the test of replays, on real processes. Release 0.4 has it too.

**How it showed.** Ten payments were served `declines` = 0 before an earlier payment's decline was piped to `import`. `explain --at` and a backtest said 1 for each.

**Cause.** `entry.Arrival` takes an unstamped event that is logged within a second of its time for a live one of 0.4. Imported rows had no stamp.

**Fix.** Under the second cluster version, the node that takes an import stamps its rows of the last two minutes with `event.WhenLogged`, which stands for the time of the row's entry.
Exports, backups and moves put that time in its place.

**Weighed, and not built.**

- Telling imported rows by their lack of a sender, which was the first guess. Packing takes the sender off live rows too.
- The node's time in the stamp. Beside live traffic a row may wait seconds for its turn, and would count from before that.
- Stamping every imported row. Older ones arrive with their entry anyway.

**Siblings,** from the code. The consumer's recent records are live calls, with stamps, and its old ones take this same route. Restored rows always have their source's arrival, which is what a backtest of the source's replies needs.

**Cost.** 7 bytes on a recent imported row, and one more decoding of every imported row.

**What remains.** Rows that are imported before `upgrade finish` keep the guess. A row arrives when its home shard logs it, and its other shards count it afterwards.

**Test.** `velocity.AFreshRowArrivesWithItsImport` failed before the fix.
