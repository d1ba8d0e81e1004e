# A rolling restart of one-core nodes flagged answers

**Found** in one run of an earlier release, with 0.3% flagged at 45% of the rate that the nodes sustained.

**It doesn't show any more.** Three nodes (`--cores 1 --memory 512MiB`) had a core each, and `velocity load --rate 25000` the fourth. Each was stopped with SIGTERM and started again, 2 s after the last was ready.
All 707,413 answers were `ok`, with a p99 of 15 ms. Four earlier attempts flagged nothing either.

Its cause was never known. [A replica that is behind did needless work](0.4-B19-erase-waits-for-the-load.md#the-stall), which may have been it. There is no fix or test of its own.
