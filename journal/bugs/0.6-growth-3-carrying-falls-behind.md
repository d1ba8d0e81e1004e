# With lifetime features, a busy shard's log may never expire

**Still open.** No fix was tried, since lost data and wrong answers came first.

**Found by** the test of growth, in release 0.6.

**How it showed.** One node of four cores, with three lifetime features, took 45,000 events a second. It carried about 4,000 and 11,000 a second in two runs, and nothing expired. The machine was busy.

**Cause.** From the code and an earlier profile: carrying is one serial job for each shard, at the lowest priority. It looks each id up in files that pile up while nothing expires.

**Left to try.** Raise its priority as it falls behind, look ids up in batches, and report the lag.

**Test.** None yet. The bug is a ratio of two real speeds, and the simulator gives work no cost.
