# One burst stopped all exact answers for 0.6 s (open)

**Found** in the list of known bugs, from [the timing of 0.6](../timing-0.6.md#short-timeouts).

**How it showed.** One run at 800,000 events a second had no `ok` answer for 641 ms, and flagged 42,000 as `catching_up`. It hasn't recurred.

**Cause.** It is unproven. [One that could do so](../keeping-a-spare.md#two-replicas-aside) is fixed.

**Test.** Only the benchmark's `deep+burst+10ms@800000`.
