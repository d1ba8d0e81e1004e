# A running import kept the features that it began with

**Found by** the test of Kafka, imports and exports.

**How it showed.** After an `apply`, rows inside the new window expired, and rows with the new field were rejected.

**Cause.** It took the definitions and their retention once.

**Fix.** Each batch asks for the current map, and goes by it. The retention is the consumer's, from one function.

**Cost.** One request for the map for each batch of up to 16,384 rows.

**Test.** `TestAnOpenPipeNotesItsGapsAndFollowsTheFeatures`.
