# Handing back a kept log of large events takes a node past its `--memory`

**Found by** the test of the core, in release 0.6.

**How it showed.** A salvaged node of 256 MiB handed back 4,300 events with 60 labels of 1,000 bytes, and peaked at 417 MiB. With short labels it took 131.

**Cause.** A step of the hand-back reads 4,096 rows whatever their size, and holds them until they are delivered.

**Fix.** A step also ends at a sixteenth of a replica's share of the memory, so the steps of all a node's kept logs fit together. It still ends only between entries.

**A wrong guess** was that 512 KiB would do for any step, since that is about 4,096 usual rows. Each step waits for its delivery, and the find's 258 MB then weren't handed back within its time.

**Cost.** Large events, and small shares, take more steps.

**Test.** `sim.AHandBackReadsAllItsRowsInStepsThatFitWhateverTheirSize`.
