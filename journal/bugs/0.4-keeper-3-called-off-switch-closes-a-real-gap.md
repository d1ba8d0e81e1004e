# The final backup of a switch that was called off closed a real gap

**Found by** the test of the operator's tools, on real processes.

**How it showed.** London was demoted, backed up, promoted again, and lost with its store. Dublin was promoted by force. When the store returned, Dublin said `ok` 1 for 10.
A backup to a second place during the demotion did the same, also in release 0.4.

**Cause.** Only London's own mark showed that its final backup was final no more. Dublin's mark replaced that, and a second place never has one.

**Fix.** The mark's file keeps the last term that its own cluster began. Any other backup of a demoted cluster closes a gap only if it is from after the promotion.

**Test.** `backup.TheFinalBackupOfASwitchThatWasCalledOffClosesNoGap`.
