# One ancient Kafka record kept a later feature unavailable for months

**Found by** the test of clients and connectors.

**How it showed.** A young cluster consumed one record that was four years old. A 90-day feature that was added later was `unavailable` for 120 days. After an import of the same events it was `ok`.

**Cause.** The consumer widened every gap to the latest time that an expired event could have, so that a long history would change the map only once.

**Fix.** An event type's first gap is exact. Later ones get a margin, which starts at an hour, and doubles whenever an event passes it.

**Cost.** Years of expired history, oldest first, change the map about 16 times for each type. Their gap can still be too late by about as long as they span, but never later than before.

**Test.** `importer.ALoaderWidensAGapOnlyAsExpiredEventsKeepComing` failed before.
