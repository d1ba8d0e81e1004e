# An export left out an event for its carried copy

**Found by** the test of the counting rules, on 0.6.

**How it showed.** With a lifetime feature on three shards, an export after eight days lacked about ten of 60 logins that the log still had. Each was replaced by a row `velocity:carried:HASH`. A backtest of it counted too low.

**Cause.** The export told copies apart by their id's hash and their content. A carried copy has the same hash, and the same content if the event has only the fields that the lifetime reads. The first to be read won.

**Fix.** Being carried is part of what tells copies apart. Two other places made the same comparison, and were found by reading:
the search of `explain --event` and `--fields`, and `Row.Includes`, by which a shard drops a delivered row that it has already. A shard that took over both from a retiring one could have kept only the carried copy.

**Cost.** Such an event has two rows in an export while the log has both. An export of 0.6 can't get the lost ids back, though its counts in a cluster are right, since the carried copy has the same fields.

**Tests.** `export.ACarriedCopyDoesNotStandForItsOriginal` and `event.ACarriedCopyAndItsOriginalDoNotIncludeEachOther`.
