# Rows above a header passed for titles

**Found by** the test of Kafka, imports and exports.

**How it showed.** Fifteen events were dropped with exit 0, when the time was the first column.

**Cause.** The check of a line's shape took column 0 for no column.

**Fix.** It takes -1 for that.

**Cost.** None.

**Test.** `TestARowThatBeginsWithItsTimeIsNoTitle`.
