# An erased hash stayed in rows of an undone version

**Found by** the test of the fix that gives stored events their undone fields back.

**How it showed.** `accept-risk` undid the fields `device` and `account`, which were then declared in the other order. `erase device=d1 --wait` said "gone from every disk", and the hash was still in all three replicas' logs.

**Cause.** Readers renumber such rows, but whatever edits the log took their numbers for the present ones. The simulator showed two more effects: erasing `account=X` took `device=X` out of those rows,
and a tombstone for a field that wasn't declared again found nothing. A lean log's pruner aged the rows by the wrong type and fields.

**Fix.** A shard's tombstones now know the names of each abandoned run of versions (`event.Abandoned`). So the sweep, the packer and the mender all scrub a row by the names that it was stored under.
If those names are unknown, as after a risk that release 0.6 accepted, a field that no reader sees loses any identifier that was erased from a declared field.
The pruner judges a renumbered copy of the row, and takes the same fields out of the stored one. It leaves what isn't declared.

Writing the rows back under their new numbers was not built. It would drop the fields that are yet to be declared again.

**Cost.** An event that is older than the newest tombstone is compared with each abandoned run before it is scrubbed. Most clusters have none. A sweep that has already ended isn't repeated.

**Tests.** `sim.AnErasureFindsAnUndoneFieldByItsName`, `sim.AnErasureSparesTheUndoneFieldThatHadItsNumber`, `feature.AnErasureReachesAnAbandonedFieldWhoseNameIsUnknown`, `feature.AnAbandonedEventIsPrunedByItsNames`.
