# Dead letters of old records vanished at once

**Found by** the test of Kafka, imports and exports.

**How it showed.** 40 letters of records from ten days before were deleted at the broker's next check.

**Cause.** A letter kept its record's timestamp, retention goes by timestamps, and the topic was made with the default of seven days.

**Fix.** The topic is made without retention, and the usual topic of an earlier release is changed likewise unless someone has set its retention. In any other topic letters are stamped anew. A header keeps the original timestamp, for events without a time.

**Cost.** Raw identifiers stay in the topic until someone deletes them.

**Test.** `TestDeadLettersLastAndKeepTheirEventsTimes`.
