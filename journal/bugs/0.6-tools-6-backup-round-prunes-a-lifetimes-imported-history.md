# A slow round of a backup pruned a new lifetime's imported history

**Found by** the test of the operator's tools, with a slow store. After a planned switch the value was `ok` and wrong.

The check of recorded histories found [the same bug](0.6-record-1-round-prunes-a-new-lifetimes-history.md), whose note has the cause, the fix and the test.
