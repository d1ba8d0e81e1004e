# An imported revision later changed a lifetime max

**Found by** the test of the counting rules.

**How it showed.** A card paid 11000 and 10000. After the longest window, the second payment's capture of 12000 was imported, and rightly lost. Days later every replica failed the audit, and repaired its `max` to 12000.

**Cause.** The payment had been judged needless before the capture came, and nothing judged it again. So it expired first, and the capture was carried in its place.

**Fix.** A fold that sees a copy lose to a judged row has that row logged again. [The design](../late-copies-in-lifetimes.md#the-rescue) has the options, and two more flaws that the test found in the id files.

**Cost.** A row or a few for each such copy. Any displaced copy in a lifetime group now has its key recounted from the log's index, and not only an old one.

**Tests.** `counters.ALateCopyGivesALifetimeItsRightValueOrAFlag` and `sim.ALateCopyLeavesALifetimeRightOrFlaggedForGood`.
