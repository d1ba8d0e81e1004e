# Programs of 0.6 couldn't match the new mark of `--every-field`

**Found by** the test of the upgrade, in [an unreleased fix](0.6-rules-5-every-field-erases-a-shared-prefix.md), and in two forms. A busy proxy of 0.6 made no recall for a replay, and so brought an erased card back. A standby that had gone back to 0.6 (upgrade-2) stored the tombstone, confirmed it, and went on counting the card (upgrade-2).

**Cause.** The mark waited for `upgrade finish`, which speaks only for one cluster's nodes. Marks are opaque, so a program that doesn't know a kind stores it and never matches it. We had thought of the standby, and judged that the manual ruled it out. We hadn't thought of clients at all.

**Fix.** The command always makes a named tombstone for each present field, which every release since 0.4 matches. The new mark only adds the fields that are declared later. Clients and standbys of 0.6 still miss the value in such a field.

**Cost.** With the reference features, a value takes a tombstone for each of six fields and one more, where it took one or two. A call's limit of 250,000 tombstones is reached that much sooner.

**Test.** `admin.AnErasureFromEveryFieldHasMarksThatTheLastReleaseMatches`.
