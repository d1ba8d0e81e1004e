# K12: a former cluster's write-ahead log was counted

**Found** by reasoning, and then by an earlier tester on real processes: `ok` 52 for 3.

**Cause.** A node without a map accepts any cluster's label. It checked again once it knew the id, in the background, and only logged the failure. By then its replicas had pushed the frames.

**Fix.** Such a node opens no data shard, and releases no record. It checks the label before it moves to the cluster's map, and exits if it is another's, as it would have at the start.

**What is left.** A folder of the first release has no labels, so parts of two such folders that are mixed before the upgrade can't be told apart.

**Cost.** One small write before a new node adopts its first map.

**Test.** `growth.AFormerClustersWriteAheadLogIsRefusedOnceTheClusterIsFound`.
