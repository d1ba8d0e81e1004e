# The consumer ignored SIGTERM while dead letters were unanswered

**Found by** the test of Kafka, imports and exports.

**How it showed.** With its broker killed, it still ran 90 s after the signal.

**Cause.** An idempotent producer doesn't give up a batch that it has sent, whatever its context says.

**Fix.** The consumer does the waiting itself, and cancels the client's requests before it closes it.

**Cost.** None. The records aren't committed, and come again.

**Test.** `TestASignalEndsAConsumerWhoseDeadLettersGetNoAnswer`.
