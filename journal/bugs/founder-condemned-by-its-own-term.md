# A founder whose disk hung was taken for an older disk

**Found by** a search of fresh seeds: `features3` 27300014 and `aging3` 27300238, 2 of 4,500. It was a regression from [the reminders](K1-older-disks-after-a-reboot.md), and never released. An earlier 12,600 seeds had missed it.

**How it showed.** One disk was lost, and the shard asked for an operator as if two were.

**Cause.** We had argued that every founder saves the term of its resume before the log can name it. That holds for those that grant the ballot. The one that sends it stands for election at once, and the other two can elect it
and commit its entry while its own write hangs. They then reminded it of a term that its disk didn't have.

**Fix.** The term counts only once the log has a marker from that seat, which follows its save. Comparing with the term in memory would have passed both seeds, and failed when such a founder also lost power.

**Test.** `sim.AFounderWhoseDiskHangsIsNotTakenForAnOlderOne`, which failed before.
