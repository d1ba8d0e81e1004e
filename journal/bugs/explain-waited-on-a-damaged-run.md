# `explain` took 10 s with a damaged run

**Found** by an earlier tester, with a node down as well. I read the cause from the code, and didn't repeat it on real processes.

**Cause.** A replica whose job for the figure failed told its store, but not the caller. So the next replica was asked only after the 10 s that each is given.

**Fix.** The caller gets the error at once. A replica that has stopped counting for damage refuses before it starts.

**Cost.** None.

**Test.** `counters.AValueThatIsSoughtInADamagedRunEndsWithTheError` fails without the fix.
