# Older copies outranked three intact replicas

**Found by** the test of [a fix to resumes](0.4-observe-5-newer-disk-wedges-the-control-shard.md). No release had it.

**How it showed.** All seats had moved from n1, n2 and n3 to three new nodes. After a power cut, the first three started on snapshots from before that, and resumed seconds before the others ran.
Those then gave up their logs and deleted them unread. A count was `ok` 2 for 10, where 0.4 gives 10.

**Cause.** That fix gave every resume a term from the clock, so the older copies had the later one. No loss was on record, so the kept logs passed for needless.

**Fix.** It is undone.

**A second form.** The intact replicas then kept their logs, but didn't resume while the copies ran. They took the copies' leader for their own shard's. Release 0.4 presumably resumes before it hears of that one, since it waits for no observer.

**Its fix.** A replica [ignores such a peer](../two-histories.md). The copies are released, keep their logs, and hand back what they took meanwhile.

**Test.** `sim.OlderCopiesOfFormerSeatsDontOutrankThePresentOnes` failed before each.
