# A folder that was left for a snapshot passed for whole

**Found by** reading the image and the chart. The image has no machine id, a pod keeps its name, and a snapshot keeps its inodes. So no copy there took a new home.

**Cause.** A folder that was left behind was found out only if its copy knew itself for one.

**Fix.** [Every start without a witness leaves evidence](../promises-in-a-resume.md) on the other disks before it serves. That entry has the cost.

**Tests.** `sim.RuleFoldersLeftBeforeTheyHadRejoinedAreFoundOut` and `sim.RuleAFolderLeftBeforeItRejoinedARunningShardIsFoundOut` now run on machines that look the same. Each fails if its half of the fix is taken out.
