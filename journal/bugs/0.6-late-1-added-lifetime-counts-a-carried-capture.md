# A lifetime `max` that was added later counted a capture that had lost

**Found by** the test of the fix for [carried captures](0.6-return-4-carried-capture-raises-a-restored-maximum.md), on one plain cluster. It is older than that fix.

**How it showed.** `pair_max` counts captures by card and merchant. Cards pay 100, which is captured as 120. Six days later `card_max` is added, and each card pays 110. It was `ok` at 120 on all 20 cards, and the audit passed.

**Cause.** A carried copy's tags named the features that must ignore it, and so could name only those that existed then. The backfill counted it in the new feature, and the payment that would have hidden it had expired.

It needs no carrying either. A log begins somewhere, and a capture that came hours after its payment outlasts that by as many hours. A backfill in those hours counted it too.

**Fix.** The tags now name the features that count the copy. That covers every later feature, in every cluster. A backfill leaves out the copies that have no tags, which were carried before `upgrade finish`, unless it renews their own group after an accepted risk.
For a lifetime it also leaves out a live revision that is dated before the log's first entry, if the log has expired. Both kinds are from before the new feature's `since`.

| passed over | why |
| --- | --- |
| Have the copy say when it was carried | A feature is added at different times in a cluster, its standby and a restored one, and an import can move `since` |
| Restrict only revisions, and copies with a known rival | It would keep more old events for a new feature. But the rival may be on another shard, and it needs both kinds of tag |
| Have the backfill leave out all events from before `since` | An event's copies may lie on both sides of that time, and a history that was imported yesterday would be lost |

We had passed over such tags once, since a rule that is spelled otherwise loses its rows. But no backup or export vouches for a feature with another rule, so none of those rows is owed.
`feature.ARulesTagNeverChanges` keeps later releases from spelling a rule otherwise.

**Cost.** Every carried copy takes nine bytes for each feature that counts it, and keeps its id in slim rows. A feature whose rule changes no longer gets the old events that were carried for its former rule.

**Left.** A revision that was sent without its payment's time can still outlast the payment, and count in a feature that is added just then. So can one in a backup that begins between the two. [The note on orphans](../orphans.md) has what has become of those.

**Tests.** The seeded `sim.ALifetimeThatIsAddedLaterCountsNoCopyThatHadLost` and `backup.ALaterLifetimeCountsNoCarriedLoserInAnyCopy`, and `counters.AFeatureThatIsAddedLaterCountsNoCarriedCopyThatHadLost`.
