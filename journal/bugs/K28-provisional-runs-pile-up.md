# K28: nothing bounded the provisional runs

**Found** in the list of known bugs, and shown by an earlier tester with four busy processes beside the nodes.

**Cause.** Only the recompute made provisional runs fewer, and at nice 19 it gets about a hundredth of a contended core. Every look-up asks each run.

**Fix.** Once twelve wait, they are merged six at a time, on threads of the requests' priority. Merging is cheap and reads no log. It leaves out the runs that a recompute has, and those among which
a comparison must end. This replaces the merging that only an erasure did. The number of runs now grows with the logarithm of the recompute's lag, and the lag itself still grows while the cores are saturated.

**What I rejected.** Holding the stream at some number of runs is a firm bound, but a slow recompute would then refuse writes. A job that is already starved can't be hurried, since a thread needs privilege to raise its priority.

**What failed.** With one merge at a time, a long one let 42 runs gather under overload with 128 MiB. Several may now go on at once.

**Measured.** The script leaves 25 to 27 runs, where it fails at over 40. Under overload with 128 MiB a shard still had up to 42 for a moment, exact ones included, whose merges stay at nice 19.

**Cost.** Two or more threads. A merged run that is larger than the recompute's step is written again and not just confirmed.

**Test.** `counters.RunsStayFewWhileTheRecomputeIsStarved` had 100 runs for 100 steps before, and allows 20.
