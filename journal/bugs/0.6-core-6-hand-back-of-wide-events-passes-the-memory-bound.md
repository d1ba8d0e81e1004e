# Handing back a kept log of large events takes a node past its `--memory`

**Still open.** No fix was tried, since lost data and wrong answers came first.

**Found by** the test of the core, in release 0.6.

**How it showed.** A salvaged node of 256 MiB handed back 4,300 events with 60 labels of 1,000 bytes, and peaked at 417 MiB. With short labels it took 131.

**Cause.** A step of the hand-back reads 4,096 rows whatever their size, and holds them until they are delivered.

**Left to try.** End a step at a number of bytes too.

**Test.** `sim.KnownBugAStepOfAHandBackHoldsItsRowsWhateverTheirSize`, which is expected to fail. It reads one step of a salvaged log as the node does, and counts its bytes.
