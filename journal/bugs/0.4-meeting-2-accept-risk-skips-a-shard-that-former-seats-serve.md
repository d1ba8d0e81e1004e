# `accept-risk` skipped a shard that only former seats served

**Found by** the test of the fixes to lost maps, on real nodes. [Taking back lost joiners](0.4-twig-3-old-copies-still-cast-out-the-intact-majority.md) brought it.

**How it showed.** Lost joiners were started again without a reboot. The cluster's own seats then waited for `accept-risk`, which said "no shard was resumed".

**Cause.** The joiners' control replicas served each other, although the new map gave them no seat. Status counted them, and the command takes only `unavailable` shards.

**Fix.** While one of the map's seats waits, status counts no replica that the map has no place for.

**Left.** The meeting can still stop a serving cluster until `accept-risk`, as it did in three of six runs. Every event came back in all six.
`sim.KnownBugLostJoinersStopAServingCluster` shows it. It takes a resume in the lost history too, as after snapshots of stopped machines: a replica asked for `accept-risk` in 74 of 96 simulated meetings with one, and in none of 96 without.
From reading, the joiners then know incarnations as high as the running ones, so `fallsShort` takes their word against those disks.

**Test.** `admin.AShardWhoseSeatsWaitIsUnavailableThoughFormerOnesServe` failed before.
