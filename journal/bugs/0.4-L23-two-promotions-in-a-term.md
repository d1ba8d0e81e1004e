# Two forced promotions in one term both stayed active

**Found by** a reading of the code. It showed with three clusters in a test, with and without a tie.

**Cause.** No mark replaced one of the same term, and equal times had no winner.

**Fix.** Marks are ordered by term, time and cluster id, in one function. A mark's time is a little before the cluster's own record of its promotion, so each side can only underrate the other, and both never yield.

**Cost.** None.

**Tests.** `backup.OneOfTwoPromotionsInATermStands` failed before, in both forms.
