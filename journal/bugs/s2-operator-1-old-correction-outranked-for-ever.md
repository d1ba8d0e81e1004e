# An old correction was outranked in every import (s2-operator-1)

**Found by** a tester. A row that raised the amount of an event of over 50 hours ago made each repeat of its import exit 1, so `--complete` never took effect. No count was wrong.

**Cause.** A row is outranked only until it is stored. But an import gives it only the families that it can still affect, and the check gave it all. So it lost on a 24h sum on which it would never be stored.

**Fix.** The check goes by the same families, at the agreed time.

**Test.** `inspect.ACorrectionIsNotOutrankedOnACounterThatItIsTooOldFor`. The tester's script passes.
