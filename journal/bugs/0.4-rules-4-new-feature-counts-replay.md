# rules-4: a longer feature counted the replay of an event that had expired

**Found by** the test of counting rules, on real processes.

**How it showed.** With a 7d count, an id was imported twice, dated 15 and 9 days ago, and the first row was left out as expired. A 10d count that was added afterwards read `ok` 1, where the event is 15 days old.

**Cause.** An expired copy matters for an id memory after its time. A gap allowed for that with one fixed length: the least id memory in an import, and in effect the former features' longest in the log's own expiry and in an export.
By default a longer window has a longer id memory, so all three fell short. The finder suspected the second, and a test confirmed it.

**Fix.** Gaps and definitions now say, for each event type, before when copies may have expired. Each feature adds its own id memory to that. `--complete` and `accept-loss` close it like any gap.

| option | why not |
| --- | --- |
| Give the right value | Under the former features the two copies may have been two events. Nothing remains of the first |
| Add the id memory to every gap | A new field or type would wait twice as long, though no copy of it was ever logged |
| Move the gap itself when a longer feature comes | It would flag short features that are added later |
| Have shards report the time of their expiry | A change of the links. The control shard gets it from their present report, less the former id memory |

**Cost.** Once events have expired, a longer window waits twice as long: 6 days from 7d to 10d, and about 58 from 24h to 30d. Nothing changes with a set `id_memory`, or for a window that is no longer than before.
Release 0.4 ignores the two new members of the definitions, and a change of the map by such a node drops them. Expiry before a window was lengthened under 0.4 isn't known.

**Test.** `feature.ALongerFeatureWaitsUntilNoExpiredCopyCanHideOneInItsWindow` fails in all three ways if the id memory isn't added. Three tests had the shorter wait as their expected value, and now have the longer one.
