# `explain --at` a reply's `as_of` wasn't that reply

**Found by** the test of replays, on real processes. Release 0.4 has it too.

**How it showed.** With `exclude_current`, an average was served as 100 and explained as 30100. An event dated before a window was served 4, and explained as 3.

**Cause.** It recounts a read, and a reply treats its own event otherwise. Neither the output nor the manual said so.

**Fix.** `value` stays the read's, which is what `--at` promises and what the buckets add up to. But a live event's stamp is its reply's `as_of`, so the log shows which event was answered then.
If there is just one, `reply` has its id and value. The text says which value is which.

**Weighed, and not built.** Changing `value` would make it jump for one millisecond, and be wrong for a read with that `as_of`. An option for the id would not order the events of one millisecond either.

**A wrong guess.** The first try let a reset from before the window clear its event only if the copy that was answered was itself the reset. Of 600 random calls, 33 had another sum. Any copy's reset does, and then all 600 agree on eight features.

**Cost.** Up to two more copies in a shard's answer.

**What remains.** There is no `reply` for events that share a key and a millisecond, or whose shard answers from 0.4. A late event's copies are sought only an id memory before the window, so a yet earlier one with another amount is missed.

**Test.** `velocity.EachReplyIsExplainedAtItsAsOf` has the first 36 of those calls, and failed before the fix.
