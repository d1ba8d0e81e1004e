# Two jobs raced for the spare file of one mark

**Found by** reading. The mender marks a replica's views as doubted just after the loop has begun to do the same.

**How it showed.** Only in the test below. One of the two marks failed, with "file does not exist" or "file exists". The loop's was tried again after a warning, and the mender's cost it that attempt.

**Cause.** `smallfile.Mark` makes `doubted.spare` and renames it, and both jobs use that one name.

**Fix.** A mark takes a spare that another job has just made, and starts again if its spare has gone.
We first meant to take a missing spare as proof that the other job had made the mark. But creating a file first removes any former one, so the spare can vanish with no mark in place.

**Cost.** None.

**Test.** `smallfile.AMarkSucceedsBesideAnotherOfTheSamePath` failed before.
