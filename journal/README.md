# The design journal

Each entry records one decision: the problem, the options, what failed, and why the choice was made. [The manual](../docs/architecture.md) describes today's product.

The first engine (`b4ade62`) merged two replicas' lists of events for each key. The second answers from one replica's covered values. An entry that it
supersedes says so at its top. Figures are of the engine at the time of writing.

## Bugs

[bugs/](bugs) has a file for each bug, fixed or open: who found it, its cause, the fix, its cost and its test.

Those named `0.4-` were found in release 0.4, or in the fixes to it. A `B`, `L` or `O` number is from the lists of known bugs and leads, and other names are testers' finds.

| about | decisions |
| --- | --- |
| disks | [promises in a resume](promises-in-a-resume.md), [observers](observers.md), [late observers](late-observers.md), [short resumes](short-resumes.md), [small files](small-files.md) |
| losses | [flagging a loss](flagging-a-loss.md), [giving up a log](giving-up-a-log.md), [two maps of one version](map-editions.md), [what an accepted risk undoes](what-an-accepted-risk-undoes.md), [two histories of a shard](two-histories.md) |
| regions | [whole backups](whole-backups.md), [a returning region](returning-region.md), [regions on snapshots](regions-on-snapshots.md), [circling events](circling-events.md) |
| tests and promises | [power cuts and operators' changes](power-cuts-and-changes.md), [seeded regions](seeded-regions.md), [testing real releases](testing-real-releases.md), [where the documents disagreed](where-the-documents-disagreed.md) |
| speed | [what the fixes cost](cost-of-the-fixes-to-0.4.md) |
| data | [Kafka's offsets](kafka-offsets.md), [what an erasure covers](what-an-erasure-covers.md), [what erasure and keys still lack](what-erasure-and-keys-still-lack.md) |

The others are from an earlier round, where a `K` number is from the list of bugs that were known
when it began. The decisions behind them are [one verdict on a disk](disk-trust.md), [what no node can tell](what-no-node-can-tell.md), [keeping the planted flaws caught](planted-flaws.md), [tests that failed now and then](bugs/flaky-tests.md), [the manual against the code](the-manual-against-the-code.md) and [what the fixes cost](cost-of-the-fixes.md).

## The second engine

| about | entries |
| --- | --- |
| the request path | [cover](cover.md), [quiet callers](quiet-callers.md), [hedging](hedging.md), [front threads](front-threads.md), [cold connections](cold-connections.md), [idle threads write the replies](shared-writes.md), [trading cores in a collection](trading-cores.md), [reads among writes](reads-among-writes.md), [a thousand clients' process](callers-process.md), [frames that are never covered](uncovered-frames.md) |
| counting | [the id index](id-index.md), [tiers of ids](id-tiers.md), [records](records.md), [cheaper records](record-speed.md), [runs](runs.md), [the base](base-and-laps.md), [full memory](cold-loads.md), [an aged node's CPU](aged-cpu.md) and [tail](aged-tail.md), [its steady state](aged-steady-state.md), [keeping up](keeping-up.md), [skimming](skimming.md), [the audit](audit-speed.md) |
| speed | [the second engine's speed](second-engine-speed.md), [the loop](loop.md), [ids off the loop, and folds on several threads](more-threads.md), [timing 0.4](timing-0.4.md), [the figures of 0.3](figures-of-0.3.md), [the burst](burst.md), [a burst that lasts a minute](long-burst.md), [where the tail is](tail.md), [cores of their own](own-cores.md), [one admission rule](one-window.md), [one budget](one-budget.md), [faults at the peak](faults-at-the-peak.md), [a node that returns](returning.md), [staying behind](staying-behind.md), [the disk scheduler](disk-scheduler.md) |
| the code | [taking the replica apart](splitting-the-replica.md) |

## Both engines

| about | entries |
| --- | --- |
| the aim | [the job and the number](job-and-target.md) |
| ways in | [HTTP, gRPC and the Go client](interfaces.md), [HTTP in rounds](http-in-rounds.md), [HTTP and gRPC on the front threads](http-and-grpc.md), [a probe for routing](probes.md), [a range of versions](version-range.md), [the caller's CPU](caller-cpu.md), [links](links.md), [one port and credentials](one-port-and-credentials.md) |
| storage | [the write-ahead log](write-ahead-log.md), [the shard log](shard-log.md), [segments](segments.md), [pruning](pruning.md), [tombstones](tombstones.md), [rebuilding by copy](rebuilding-by-copy.md), [the memory limit](memory-limit.md) |
| faults | [recovery](recovery.md), [founding](founding.md), [lost disks](lost-disks.md), [two killed nodes of three](restarted-majority.md), [bad RAM](bad-ram.md), [accepted risks](accepted-risks.md), [a node's death](node-death.md), [what belongs](what-belongs.md), [comparing replicas](comparing-replicas.md) |
| growth | [placement](placement.md), [handing over a seat](handover.md), [resharding](resharding.md), [scaling on separate machines](scaling.md), [a replica's stages](replica-stages.md) |
| history | [import and export](import-export.md), [import speed](import-speed.md), [imports and backfills again](bulk-speed.md), [reading values](reading-values.md), [gaps](gaps.md), [backups](backups.md), [the standby](standby.md), [Kafka](kafka.md), [the cost of each kind](kinds-speed.md), [backtests](backtest.md), [filters and replies](filters-and-replies.md), [resets](resets.md) |
| operators | [changing features](changing-features.md), [regrouping](regrouping.md), [erasure](erasure.md), [erasing by key](erasing-by-key.md), [explaining](explaining.md), [the status page](status-page.md), [the busiest keys](busiest-keys.md) |
| checks | [the simulator](simulator.md), [the fault test](fault-test.md), [the load checker](load-checker.md), [many callers](many-callers-load.md), [an aged cluster](aged-state.md), [checking 0.4](checking-0.4.md), [the independent check](independent-check.md), [separate machines](separate-machines.md), [tidying safely](upkeep.md) |

## The first engine

| about | entries |
| --- | --- |
| the request path | [any two of three](request-path.md), [hot keys](hot-keys.md), [strict](strict.md), [corrections](corrections.md), [ordering and applying](applying.md) |
| frames | [their size](frame-size.md), [pacing](pacing.md), [overload](overload.md) |
| the views | [the handoff](handoff.md), [how they stored a key](view-storage.md), [large keys](large-keys.md), [the cold store](cold-store.md), [cold look-ups](cold-look-ups.md), [the memory bound](sizing.md) |
| speed | [chasing the number](speed.md), [latency](latency.md), [sustaining the peak](sustaining-the-peak.md), [counting](counting-speed.md), [the recompute](recompute-speed.md), [background jobs](background-jobs.md) |
| its figures | [performance](first-engine-performance.md), [sizing](first-engine-sizing.md), [scaling](first-engine-scaling.md) |
