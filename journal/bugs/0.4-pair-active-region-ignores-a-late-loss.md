# The active region ignored a loss that the other learned of late

**Found by** reading. It wasn't tried on real processes.

**How it showed.** A region learned only after a switch that an earlier resume had lost events. The active one stayed `ok`, and the first closed its gap at the next restore.

**Cause.** Every loss that a standby recorded passed for one of events that others have. But its final backup had lacked these already.

**Fix.** A loss that comes to light after the definitions have changed, as they do in a demotion, is marked `late` on a standby that has been active. Every region takes it, and only an operator closes it.

**Cost.** That also flags the active cluster if the resume came after the final backup. Nodes of 0.4 drop the mark.

**Test.** `backup.ALossThatTheFormerRegionLearnsOfLateFlagsBoth`.
