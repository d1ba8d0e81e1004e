# A running import kept the features that it began with

**Found by** the test of counting rules.

**How it showed.** A row of 50 hours before was dropped after a 7d count was added, which read `ok` without it.

**Cause.** It took the definitions and their retention once.

**Fix.** Each batch asks for the current map, and goes by it. The retention is the consumer's, from one function.

**Cost.** One request for the map for each batch of up to 16,384 rows.

**Test.** `TestAnOpenPipeNotesItsGapsAndFollowsTheFeatures`.
