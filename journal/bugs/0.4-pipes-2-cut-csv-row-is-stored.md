# A pipe that broke in a last cell stored its stump for good

**Found by** the test of clients and connectors. Release 0.4 has it too.

**How it showed.** The writer died after `129` of `129900`. The import exited 0, and the whole file couldn't raise the amount.

**Cause.** CSV needs no last line end, so the stump passed for a row.

**Fix.** On a pipe, such a row is rejected. `erase --from` refuses such a list, since the stump may be another person's identifier.

**Cost.** A sound pipe needs its last line end. Sound files often lack one, so a file that is cut there is [among those that can't be told](0.4-B14-files-that-load-wrongly.md).

**Test.** `source.APipesLastRowNeedsItsLineEnd` fails without the fix.
