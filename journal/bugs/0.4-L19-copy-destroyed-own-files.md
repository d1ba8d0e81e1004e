# Installing a copy replaced files before it was known to fit

**Found by** a reading of the code.

**How it showed.** In staged tests, a copy that no longer extended the log cost the replica its views, and tombstones with a flipped byte passed the check.

**Cause.** The views went before the log was opened, and copied tombstones were checked only once they had replaced those of the replica.

**Fix.** Both checks come first. A copy that is dropped is logged.

**Cost.** None.

**Tests.** `files.ACopyThatNoLongerExtendsTheLogLeavesTheViews` and `files.CopiedTombstonesAreCheckedBeforeTheyAreInstalled` failed before.
