# One record with an erased card stalled the consumer

**Found by** the test of callers.

**How it showed.** After a forced promotion and an erasure, it stored nothing more on any partition.

**Cause.** The cluster refuses such an event for up to an id memory, and the consumer retried every refusal.

**Fix.** That refusal makes a dead letter, which says when to consume it again.

**Cost.** The letter holds the erased identifier, as its source does.

**Test.** `TestOnlyARefusalForALostRegionsErasedEventIsFinal` checks the rule, and `TestARecordThatIsRefusedForALostRegionsErasedEventBecomesADeadLetter` that a worker follows it. A test on real processes passed, but wasn't kept, since an erasure just after a forced promotion waits for about a minute.
