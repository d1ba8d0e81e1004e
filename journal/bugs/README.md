# Bugs

Each note says how a bug was found, its cause, the fix, its cost and its test. Those that [the known issues](../../docs/known-issues.md) link to come first.
The rest are listed by the package of the first test that they name. `go run ./internal/testing/bugindex` writes this page.

A file whose name begins with a release was found in that release, or in the fixes to it. The rest of an older name is its number in a list of its time.

## Still open

- [On starved cores, one short fault kept a resharding unwell (partly open)](0.4-B17-a-starved-move-copies-again.md)
- [With many shards on starved cores, overload ended in serving nothing (partly open)](0.4-B22-many-shards-on-starved-cores.md)
- [A long erasure delays other keys (partly open)](0.4-B23-a-long-erasure-and-other-keys.md)
- [A cut-off node keeps its callers](0.4-B29-cut-off-node-passes-routez.md)
- [B34: a once-erased identifier is refused while any shard is down (open)](0.4-B34-an-erased-identifier-needs-every-shard.md)
- [A dead caller may get others' writes refused](0.4-B35-dead-caller-on-small-nodes.md)
- [Dropping the longest feature didn't shorten the log](0.4-daily-2-dropped-feature-keeps-the-long-log.md)
- [Under lasting overload, small nodes seemed to serve almost nothing](0.4-field-6-overload-with-little-memory-serves-almost-nothing.md)
- [With many shards, slightly slow syncs stalled everything but requests](0.4-slow-syncs-took-turns.md)
- [An accepted loss holds back later features though its events have returned](0.4-waiver-2-waiver-outlasts-its-events-return.md)
- [A node that returned under overload was slow to be ready (open)](0.6-K25-slow-return-under-overload.md)
- [With slow syncs, new windows refuse calls that would have been in time (open)](0.6-K30-windows-and-slow-syncs.md)
- [A long list of erasures flagged other keys (open in part)](0.6-K37-a-long-list-flags-other-keys.md)
- [A shard goes on carrying the keys that it gave away (open)](0.6-K46-carrying-keys-that-have-moved.md)
- [Loaded events need the room of a full log](0.6-K47-loaded-events-need-a-full-log.md)
- [A rebuild slows callers if its lender's disk is busy (open)](0.6-K48-a-rebuild-slows-callers-on-a-busy-disk.md)
- [A new lifetime `max` stops a standby whose upgrade is unfinished (open)](0.6-again-4-new-lifetime-stops-an-unfinished-standby.md)
- [A proxy whose machine stood still gave up its whole backlog](0.6-callers-5-standstill-drops-an-earlier-backlog.md)
- [If a node fails while a rebooted one catches up, the shard stays down (open)](0.6-core-5-rebooted-replica-does-not-store-while-it-catches-up.md)
- [`last` features whose `by` is in another order describe different events (open)](0.6-final-2-last-values-with-by-in-another-order.md)
- [One erasure stayed uncorrected for as long as an overload lasted (open in part)](0.6-floods-1-erasure-outlasts-an-overload.md)
- [With lifetime features, a busy shard's log may never expire](0.6-growth-3-carrying-falls-behind.md)
- [A new feature with a long window makes the log much larger](0.6-growth-5-one-new-feature-adds-half-the-log.md)
- [A returning region's carried copy made a lifetime `max` `ok` and too low](0.6-last-1-returning-region-lifts-a-corrected-maximums-flag.md)
- [After all clocks step back, every call is refused for about the length of the step (open)](0.6-leads-10-clocks-step-back-and-all-is-refused.md)
- [A fork that was met while one shard was down stopped the healthy shards](0.6-leads-14-fork-in-an-outage-stops-healthy-shards.md)
- [A standby kept a hole from before its upgrade to 0.6 was finished](0.6-leads-4-standby-keeps-a-hole-from-before-the-finish.md)
- [Equal shares of a timeout failed every part of a batch (open in part)](0.6-ledger-2-equal-shares-fail-every-part.md)
- [Behind a balancer that retries, a library raises a mistake for a stored event](0.6-libraries-mistake-behind-a-balancer.md)
- [After a power cut, shards waited while two zones were cut from each other (open)](0.6-resume-waits-while-two-zones-are-cut.md)
- [While one shard hung, a batch with no timeout had the healthy shard's events refused](0.6-rooms-2-first-part-takes-the-whole-default.md)
- [Two simulated runs repeat over a quarter of their rows (open)](0.6-seeds-4-two-runs-repeat-too-many-rows.md)
- [An audit can differ on a lifetime maximum that is flagged (open)](0.6-seeds-5-ties-expire-before-their-bound-is-judged.md)
- [A reply amid many copies is flagged where the oracle sees no reason (open)](0.6-seeds-6-a-flag-amid-many-copies.md)
- [While erasures kept coming, no replica was ever checked (open for exports and the highest values)](0.6-steady-erasures-stop-every-check.md)

## admin

- [`init` on emptied nodes counts from zero](0.4-B13-init-on-emptied-nodes.md)
- [The control shard confirmed no change on a slow disk](0.4-B18-control-shard-slow-to-confirm.md)
- [erasure-2: an erasure on a lagging standby missed an event that was dated ahead](0.4-erasure-2-standby-erasure-misses-events.md)
- [`status` said `healthy` beside a node that refused every call](0.4-healthy-beside-a-node-that-refuses.md)
- [leads-1 and B38: a node that was cut off as an erasure began brought the identifier back](0.4-leads-1-cut-off-node-undoes-an-erasure.md)
- [leads-4: `explain --at` said 0 for a time before a restored history](0.4-leads-4-explain-at-before-a-restored-history.md)
- [A control seat that was given up undid a later change](0.4-rest-1-abandoned-seat-undoes-a-later-change.md)
- [`accept-risk` never reached a shard whose replicas both waited in a damaged replay](0.4-rest-2-accept-risk-never-reaches-two-damaged-replays.md)
- [`velocity shards` exited 0 without adding a shard](0.4-shards-5-shards-exits-0-without-adding.md)
- [shards-7: while a shard retired, an erasure's preview counted its events twice](0.4-shards-7-erase-preview-doubles-in-a-shrink.md)
- [One hung disk delayed every change of the map by 10 s](0.4-slow-2-one-hung-disk-delays-every-change.md)
- [Nodes panicked once shard 0 had retired](0.4-tools-4-nodes-panic-once-shard-0-retires.md)
- [`explain` said that a key had no events while its feature moved](0.6-data-5-explain-says-0-while-a-feature-moves.md)
- [`explain --at` read the wrong operand while a feature was added](0.6-data-7-explain-at-mixes-up-features-as-one-is-added.md)
- [`erase` slept through a step of the clocks](0.6-leads-13-erase-sleeps-through-a-step-of-the-clocks.md)
- [A node of release 0.6 joined an upgraded cluster, and stayed as a dead member](0.6-old-joiner-stays-in-the-map.md)
- [Between `demote` and `promote`, `erase` exited 0 in the region that wasn't promoted](0.6-tools-3-erase-exits-0-beside-a-planned-switch.md)
- [After `accept-loss`, an erasure missed the lost region's events that were dated ahead](0.6-tools-5-erasure-after-accept-loss-misses-events-dated-ahead.md)
- [Programs of 0.6 couldn't match the new mark of `--every-field`](0.6-upgrade-1-old-proxy-brings-an-erased-card-back.md)
- [A repeated `erase` returned while the first one's tombstone still took new events](erasure-a-repeated-erase-returned-early.md)
- [Tools trusted one clock (operator-8, -9, -10, -11)](operator-8-to-11-tools-trusted-one-clock.md)
- [Events that the cluster counted were in no export (s1-operator-2)](s1-operator-2-counted-events-in-no-export.md)
- [s2-restore-7: an audit that overlapped a change of features said that sound replicas disagreed](s2-restore-7-audit-during-a-change.md)
- [s3-operator-1: replays during a slow erasure kept the identifier](s3-operator-1-replay-during-a-slow-erasure.md)
- [s4-erase-4: the last erasure may lack room for its second tombstone](s4-erase-4-half-erased-at-the-limit.md)

## admission

- [Past capacity, HTTP and gRPC calls got almost no answer in time (open for gRPC and small pools)](0.6-K26-http-calls-past-capacity.md)
- [A flood of logins makes payments late, and a lasting overload serves less (open)](0.6-K31-K32-floods-and-lasting-overloads.md)
- [One token's short timeouts got another token's events refused](0.6-history-1-short-timeouts-refuse-another-tokens-events.md)

## audit

- [A comparison of replicas filled the heap with garbage](0.6-K71-comparing-residents-fills-the-heap.md)
- [An imported id of zeros failed every audit](0.6-guards-5-an-imported-id-of-zeros-fails-every-audit.md)

## backtest

- [rules-1: a backtest's calendar windows ignored summer time before 2024](0.4-rules-1-calendar-before-2024.md)
- [A backtest took the middle of an export for all of it](0.6-K14-part-of-an-export-without-notes.md)
- [A backtest took two payments of one instant for one event](0.6-again-2-backtest-joins-two-payments-of-one-instant.md)
- [A backtest of an export with `--until` gave late events low values](0.6-data-4-backtest-of-an-export-until-counts-low.md)
- [After a history was imported again, a backtest forgot a lifetime's old events](0.6-round-1-backtest-drops-a-carried-copy-for-a-later-import.md)
- [A backtest counted a capture beside the carried payment that hides it](0.6-round-5-backtest-counts-a-capture-beside-its-carried-payment.md)
- [A backtest and `explain` let an event see its own carried copy](0.6-rules-3-backtest-sees-an-events-own-carried-copy.md)

## backup

- [A forced promotion lacked the last erasures](0.4-B39-forced-promotion-lacks-erasures.md)
- [A promotion that reported no mark could leave one](0.4-L22-unreported-mark.md)
- [Two forced promotions in one term both stayed active](0.4-L23-two-promotions-in-a-term.md)
- [A restore from a bucket's replica stopped, and versioning kept what had expired](0.4-O15-versioned-buckets.md)
- [A risk that a standby accepted flagged the active cluster](0.4-a-standbys-risk-flags-the-active-cluster.md)
- [Events from a local backup went round a pair for ever](0.4-again2-1-own-restore-sends-events-round-for-ever.md)
- [A replaced region's events went round for ever](0.4-again2-2-replaced-regions-events-go-round-for-ever.md)
- [Snapshots from before an accepted risk closed a real gap](0.4-again2-3-snapshot-from-before-a-risk-closes-a-real-gap.md)
- [A backup that went back past a switch closed a real gap](0.4-again2-4-backup-that-went-back-past-a-switch.md)
- [A standby's risk still flagged the active cluster](0.4-again2-5-standbys-risk-still-flags-the-active.md)
- [A drop ends a following restore](0.4-aged-1-regrouping-drop-ends-a-following-restore.md)
- [A drop is refused as too large](0.4-aged-2-drop-is-refused-as-too-large.md)
- [backup-1: a new standby made its source's feature unavailable](0.4-backup-1-new-standby-flags-its-source.md)
- [backup-10: a new field stopped the standby for good](0.4-backup-10-leftover-field-stops-the-standby.md)
- [backup-11: a changed feature was flagged on the standby of an aged cluster](0.4-backup-11-changed-feature-flagged-on-the-standby.md)
- [backup-12: a long restore gave up at the first passing error](0.4-backup-12-long-restore-never-retries.md)
- [backup-2: a backup pruned events that its source still counted](0.4-backup-2-pruned-events-leave-no-gap.md)
- [backup-3: after a rollback, the backup skipped new events](0.4-backup-3-skips-events-after-a-snapshot.md)
- [backup-4: a killed first restore left gaps for whole windows](0.4-backup-4-killed-first-restore.md)
- [backup-5: a returning region flagged the active one's newer features](0.4-backup-5-returning-region-flags-new-features.md)
- [backup-6: a standby left out the events of a dropped type](0.4-backup-6-standby-drops-a-dropped-types-events.md)
- [backup-7: a switch undid a change of features](0.4-backup-7-switch-undoes-a-change-of-features.md)
- [A forced promotion marked its own backup, and two regions stayed active](0.4-backup-9-forced-promotion-marks-own-backup.md)
- [The end of a chain kept the gap of its forced promotion](0.4-cities-1-end-of-a-chain-keeps-its-gap.md)
- [A promoted region can miss that the lost one lacks events](0.4-cities-4-losses-that-the-active-cluster-misses.md)
- [The final backup of a switch that was called off closed a real gap](0.4-keeper-3-called-off-switch-closes-a-real-gap.md)
- [Each longer window multiplied a pair's rows](0.4-keeper-4-longer-windows-multiply-a-pairs-rows.md)
- [A late file of erasures ended a following restore](0.4-look-1-late-erasure-file-ends-a-following-restore.md)
- [A mount that went away and returned within one round ruined the backup](0.4-look-2-unmount-within-a-round-ruins-the-backup.md)
- [A promotion without `--yes` skips the erasures in the backup that it claims](0.4-look-3-planned-promotion-skips-the-backups-erasures.md)
- [The active region ignored a loss that the other learned of late](0.4-pair-active-region-ignores-a-late-loss.md)
- [`backup` claimed every acknowledged event after a loss](0.4-pair-backup-claims-every-acknowledged-event.md)
- [A forced promotion forgot how old the disks were](0.4-pair-forced-promotion-forgets-the-disks-date.md)
- [A killed restore left a standby its claim to an earlier term](0.4-pair-killed-restore-leaves-an-old-claim.md)
- [A longer window passed for a rollback](0.4-pair-longer-window-passed-for-a-rollback.md)
- [No round saw a rollback from a manifest of 0.4](0.4-pair-manifest-of-0.4-hides-a-rollback.md)
- [A new backup hid a return on snapshots](0.4-pair-new-backup-hides-a-rollback.md)
- [A region on snapshots vouched for what it had lost](0.4-pair-region-on-snapshots-drops-the-gap.md)
- [A rollback that was found in the promotion's millisecond left no gap](0.4-pair-rollback-in-the-promotions-millisecond.md)
- [A second rollback reopened a closed gap](0.4-pair-second-rollback-reopens-a-closed-gap.md)
- [A standby closed a loss that nothing had made up for](0.4-pair-standby-closes-a-real-loss.md)
- [A standby kept the gap of a loss that it had made up for](0.4-pair-standby-keeps-a-needless-loss.md)
- [pairs-1: a backup vouched for fields that nobody had imported](0.4-pairs-1-backup-overstates-a-completed-history.md)
- [pairs-2: a slow round made the standby drop imported history](0.4-pairs-2-slow-round-drops-imported-history.md)
- [pairs-3: a switch reopened a closed gap](0.4-pairs-3-switch-reopens-a-closed-gap.md)
- [pairs-4: `accept-loss` on a standby unflagged the active cluster](0.4-pairs-4-standbys-accept-loss-unflags-the-active.md)
- [pairs-5: a restarted restore gave the active cluster its standby's gaps](0.4-pairs-5-restarted-restore-gives-the-active-a-gap.md)
- [pairs-6: a standby dated a new field by its own clock](0.4-pairs-6-standby-dates-a-new-field-too-late.md)
- [pairs-7: a standby closed a gap of its own when its source closed another](0.4-pairs-7-standby-closes-a-gap-of-its-own.md)
- [An upgraded standby closed a real gap](0.4-regions-6-upgraded-standby-closes-a-real-gap.md)
- [A backup to a new place failed without a control majority](0.4-regions-7-rescue-backup-needs-the-control-shard.md)
- [A pair on two releases didn't follow a closed gap](0.4-regions-8-mixed-pair-reopens-a-closed-gap.md)
- [A mount that went away for a moment ended a following backup](0.4-return-5-unmount-ends-a-following-backup.md)
- [rules-2: shared lists made a backup impossible to restore](0.4-rules-2-backup-cannot-be-restored.md)
- [Expiry hid a rollback from the backup](0.4-seeds-1-expiry-hides-a-rollback.md)
- [A standby refused a change that its source had made in two steps](0.4-seeds-2-large-change-stops-the-standby.md)
- [A region on snapshots still lacked its own events](0.4-snap-1-demoted-region-never-regains-its-events.md)
- [An unmarked region on snapshots closed a real gap](0.4-snap-2-unmarked-region-on-snapshots-closes-a-real-gap.md)
- [Events went round a pair for ever](0.4-snap-3-events-go-round-the-pair-for-ever.md)
- [A standby vouched for what a backup of 0.4 had pruned](0.4-snap-4-standby-vouches-for-what-0.4-pruned.md)
- [An own backup of 0.4 reopened a closed gap](0.4-snap-5-own-restore-reopens-a-closed-gap.md)
- [A snapshot from after the last round closes a real gap](0.4-snap-6-snapshot-after-the-last-round-closes-a-real-gap.md)
- [A backup after a rollback forgot what it had pruned](0.4-snap-7-backup-after-a-rollback-forgets-what-it-pruned.md)
- [A standby of a standby closed a gap over events that it lacked](0.4-standby-1-chained-standby-skips-reloaded-events.md)
- [An upgraded backup made a standby of 0.4 close a real gap](0.4-standby-2-closed-gaps-unflags-a-third-region-on-0.4.md)
- [A pair on two releases keeps a closed gap through a switch](0.4-standby-3-mixed-pair-keeps-a-longer-windows-gap.md)
- [Two restores into one standby fight over a gap](0.4-standby-5-two-restores-fight-over-a-gap.md)
- [Tests of regions failed on a fast machine](0.4-steady-2-regions-tests-within-one-millisecond.md)
- [A command that still waited made its change twice](0.4-tickets-1-waiting-change-is-made-twice.md)
- [After a rollback, an own backup of 0.4 restored nothing](0.4-vault-2-own-0.4-backup-restores-nothing.md)
- [A short unmount ended a following restore of old files](0.4-vault-3-unmount-ends-a-following-restore.md)
- [Failed rounds filled the backup's disk for good](0.4-vault-4-failed-rounds-fill-the-backups-disk-for-good.md)
- [The first backup after a rollback deleted what the cluster had lost](0.4-vault-5-backup-deletes-what-a-rollback-lost.md)
- [A region on snapshots never regained its own events](0.4-vault-6-region-back-on-snapshots-never-regains-its-events.md)
- [A region on snapshots closed a real gap](0.4-vault-7-region-back-on-snapshots-closes-a-real-gap.md)
- [An upgraded standby changed its calendar](0.4-vault-8-upgraded-standby-changes-its-calendar.md)
- [A standby's `accept-loss` extended to later features](0.4-waiver-1-standby-drops-its-waiver.md)
- [A window that became a lifetime lost its imported history](0.6-again-5-window-turned-lifetime-drops-imported-history.md)
- [A restore that hadn't ended let `upgrade finish` hide a hole](0.6-again-6-refused-restore-lets-the-finish-hide-a-hole.md)
- [A standby took its source's `since` for a new lifetime `max`, without the revisions of that time](0.6-again-7-standby-takes-an-earlier-since-without-its-revisions.md)
- [A cluster that was restored from a standby's backup got a gap that neither region had](0.6-copies-5-restore-of-a-standbys-backup-opens-a-closed-gap.md)
- [Repeated recoveries multiply the log and the backup](0.6-growth-1-risk-and-restore-multiply-rows.md)
- [Release 0.6 took a carried copy with tags for another event](0.6-last-release-misreads-tagged-copies.md)
- [A returning region closed a lifetime's gap without its events](0.6-leads-1-returning-region-closes-a-lifetimes-gap.md)
- [`promote --yes` skipped a lease that the backup named](0.6-leads-5-promotion-skips-a-lease-that-the-backup-names.md)
- [A return on snapshots turned the lease off in both regions](0.6-leads-6-snapshots-turn-the-lease-off.md)
- [A lifetime that was added later was wrong after a switch](0.6-operator-1-added-lifetime-is-wrong-after-a-switch.md)
- [After a drill, a backup lacked its lifetimes' events](0.6-operator-2-backup-loses-lifetimes-after-a-drill.md)
- [A standby that was behind took a `since` that its log didn't reach](0.6-operator-4-lagging-standby-takes-a-since-it-lacks.md)
- [After a return to snapshots, the backup deleted a lifetime's history](0.6-operator-6-rollback-prunes-a-lifetimes-history.md)
- [Adding a shard made the backup drop a lifetime's events](0.6-operator-7-resharding-drops-a-lifetime-from-the-backup.md)
- [After a planned switch, `erase` didn't wait for the former region](0.6-operator-8-erasure-after-a-switch-skips-the-former-region.md)
- [A standby dropped imported revisions, and then took the earlier `since`](0.6-orphans-1-standby-drops-imported-revisions-before-since-moves.md)
- [A new standby dropped live captures, and took the earlier `since` once the backup had proved it](0.6-orphans-2-standby-drops-live-captures-before-the-backup-proves-since.md)
- [A round that began before the first lifetime dropped its history](0.6-record-1-round-prunes-a-new-lifetimes-history.md)
- [Finishing the active region's upgrade first stopped its standby](0.6-regions-1-finishing-the-active-region-stops-the-standby.md)
- [A restore counted a capture whose payment the backup had let go](0.6-regions-2-restored-capture-raises-a-new-lifetime-maximum.md)
- [`upgrade finish` flagged a once-promoted cluster without a word](0.6-releases-1-finish-silently-flags-a-promoted-cluster.md)
- [`restore` and `promote` returned before the backup's erasures were in effect](0.6-round-6-promotion-counts-erased-cards.md)
- [A region that stepped down with an open gap kept too early a `since`](0.6-seeds-1-region-steps-down-with-an-open-gap.md)
- [A region that had just shortened `id_memory` could never be the standby again](0.6-tools-2-shortened-id-memory-bars-the-returning-region.md)
- [Every hour, a backup stood still while it deleted files](0.6-tools-4-backup-stands-still-while-it-prunes.md)
- [A rehearsal on a copy of the backup took the real cluster's lease](0.6-tools-8-rehearsal-on-a-copy-takes-the-real-lease.md)

## balancers

- [Behind nginx, a `refused` event was counted](0.6-clients-7-refused-behind-a-balancer-counts.md)

## check

- [The fault test's checker excused too much](0.4-the-checker-excused-too-much.md)
- [The load generator and the nodes disagreed on revisions](0.6-limits-5-load-and-nodes-disagree-on-revisions.md)

## client

- [A read under earlier definitions returned no feature](0.4-B49-read-without-features.md)
- [The Go client's Top failed while the first node was silent](0.4-callers-9-go-top-fails-with-first-node-paused.md)
- [leads-5: a `clock_skew` refusal handed out the wrong clock's time](0.4-leads-5-clock-skew-reply-has-the-wrong-time.md)
- [A wrong clock's stamp was still handed back with other failures](0.4-promises-2-wrong-clocks-stamp-still-handed-back.md)
- [A cut-off node answered a read with no feature, and no flag](0.4-spare-1-cut-off-node-returns-no-feature.md)
- [A proxy that had been paused gave up events whose stamps were right](0.6-callers-1-paused-proxy-drops-sound-stamps.md)
- [A backlog of events with a 4 ms timeout expired on an idle cluster](0.6-callers-2-short-timeouts-stall-the-resends.md)
- [A backlog expired while some live calls failed for a cause of their own](0.6-callers-3-failing-scorer-starves-the-resends.md)
- [A new proxy stored the stamps of a wrong clock on nodes of 0.6](0.6-callers-4-new-proxy-on-old-nodes-stores-wrong-stamps.md)
- [A resend gave a revision a stamp](0.6-clients-11-resend-stamps-a-revision.md)
- [The proxy kept an event without features that a standby had refused](0.6-clients-14-proxy-keeps-what-a-standby-refused.md)
- [The proxy gave up events that had a value flagged `erasing`](0.6-history-2-proxy-gives-up-events-that-touch-an-erasure.md)
- [In an outage, a request with an undeclared name had the age 0](0.6-leads-16-recheck-gives-an-age-of-zero.md)
- [A proxy whose machine had stood still resent events with too early a time](0.6-leads-8-frozen-proxy-resends-with-an-early-time.md)
- [After all clocks stepped forward, a proxy kept no events](0.6-leads-9-proxy-drops-events-after-clocks-step-forward.md)
- [The resends of forty proxies made most live calls fail](0.6-limits-2-resends-crowd-out-live-calls.md)
- [s2-clients-3: after `features apply --no-wait`, a new field was called undeclared](s2-clients-3-announced-field-called-a-mistake.md)

## clients

- [A library failed most of each burst that followed ten quiet seconds](0.6-callers-6-bursts-outrun-a-librarys-dials.md)
- [After a fork, Python's asyncio client gave one worker another's reply](0.6-clients-1-forked-asyncio-client-swaps-replies.md)
- [A library raised a mistake for an event that it had stored](0.6-clients-13-mistake-for-a-stored-event.md)
- [A library refused every call while its proxy drained](0.6-clients-15-libraries-shun-a-draining-server.md)
- [Python's `close` could hang in a signal handler or a forked child](0.6-clients-2-python-close-deadlocks.md)
- [Spoiled fields could keep an event from counting](0.6-clients-3-python-escapes-let-an-event-go-uncounted.md)
- [After a scorer's machine had stood still, its events were dated in the past](0.6-clients-4-frozen-scorer-stamps-in-the-past.md)
- [A library told its caller to retry with a wrong time](0.6-clients-5-late-reply-keeps-a-wrong-stamp.md)
- [After a moment at its limit of threads, Java never connected again](0.6-clients-9-java-never-dials-again.md)
- [Under gevent, Python's first call never returned](0.6-field-1-python-call-hangs-under-gevent.md)
- [One silent name cost the TypeScript library its other address](0.6-field-6-one-silent-name-stops-the-typescript-library.md)
- [Java tried only the first record of a name](0.6-field-8-java-tries-only-a-names-first-address.md)
- [One hung greeting kept a library from an address for six seconds](0.6-libraries-hung-greeting-blocks-dials.md)
- [`JSON.stringify` of a TypeScript reply dropped all its values](0.6-libraries-json-drops-values.md)
- [The libraries left out the age of an `unavailable` value](0.6-libraries-unavailable-has-no-age.md)
- [A read through a cut-off node said that a new feature was `absent`](0.6-ways-10-cut-off-read-says-absent.md)

## cluster

- [Two accepted risks could give two nodes one id](0.4-B46-two-resumes-share-node-ids.md)
- [A completed history doesn't serve a later feature](0.4-aged-4-completed-history-no-longer-serves-a-later-feature.md)
- [Lost joiners whose ids were taken ran as a second cluster](0.4-joiner-1-lost-joiners-run-as-a-second-cluster.md)
- [Lost joiners that kept running undid confirmed changes](0.4-meeting-1-running-joiners-undo-confirmed-changes.md)
- [A hand-back returned an erased card's events that were dated ahead](0.4-resume-2-hand-back-returns-erased-events-dated-ahead.md)
- [shards-1: retiring a shard reopened a closed gap](0.4-shards-1-retiring-reopens-a-closed-gap.md)
- [A retired shard took the knowledge of its expiry along](0.4-tools-1-retired-shard-takes-its-expiry-along.md)
- [A removed node flags a mended cluster](0.4-twig-1-removed-node-flags-a-mended-cluster.md)
- [A lost map undoes a removal](0.4-twig-2-lost-map-undoes-a-confirmed-removal.md)

## compat

- [One `features apply` stopped every proxy of the release before](0.6-operator-5-new-features-stop-old-proxies.md)
- [Copies that were imported before the upgrade hide nothing in shorter windows (s1-counting-2)](s1-counting-2-upgrade-misses-imported-copies.md)

## consume

- [A consumer stalled for good on a map that the cluster didn't know](0.4-again-4-consumer-stalls-on-an-abandoned-map.md)
- [A proxy swapped features' values after a rollback](0.4-clients-5-proxy-swaps-values-after-a-rollback.md)
- [A recreated topic stalled the consumer](0.4-data-9-recreated-topic-stalls.md)
- [A consumer whose certificate had expired stayed up, and stored nothing](0.4-edges-2-expired-kafka-certificate-stalls-the-consumer.md)
- [Two consumers dropped each other's topics from the group's note](0.4-edges-3-two-consumers-lose-a-topics-id.md)
- [Deleting the dead letters made a group forget that its topic was remade](0.4-edges-6-deleting-dead-letters-forgets-a-remade-topic.md)
- [An expired certificate still stalled the consumer](0.4-files-1-expired-certificate-still-stalls-the-consumer.md)
- [A promoted standby lacked the topics' ids](0.4-files-6-promoted-standby-lacks-the-topic-ids.md)
- [Deleting the dead letters' topic stalled the group](0.4-loading-1-deleted-dead-letters-stall-the-group.md)
- [An upgraded group stops at a partition that was always quiet](0.4-loading-3-upgraded-group-stops-on-a-quiet-partition.md)
- [A group with about 180 topics stopped](0.4-note-of-topics-too-large.md)
- [A second consumer went by a former topic's offsets](0.4-pipes-13-second-consumer-keeps-former-offsets.md)
- [An aborted transaction stalled the consumer while its seed brokers were away](0.4-replay-4-aborted-transaction-stalls-without-the-seed-broker.md)

## control

- [A cluster of an earlier release claimed every event since 1970](0.6-K3-a-lifetime-since-1970.md)
- [`explain --event` blamed an expiry in a new cluster](0.6-field-12-explain-fails-for-lifetimes-after-a-move.md)
- [Seats and keys moved to disks that couldn't hold them](0.6-replacement-onto-too-small-a-disk.md)
- [An heir that had run short of room kept a dead node's seat from any other node](0.6-rooms-1-heir-without-room-blocks-the-repair.md)
- [After more shards had taken a node into its reserve, going back was refused](0.6-rooms-3-no-way-back-from-shards-that-filled-a-disk.md)
- [A lifetime was `ok` across an open gap](0.6-rules-1-lifetime-is-ok-across-an-open-gap.md)
- [The upgrade made a sound lifetime `unavailable`](0.6-upgrade-3-upgrade-flags-a-whole-lifetime.md)
- [tools-2: shards waited for a node that "can be stopped"](tools-2-drained-node-still-needed.md)

## coordinator

- [A call that had waited long for room got `clock_skew`](0.6-a-long-wait-for-room-ends-in-clock-skew.md)
- [K47: calls with seconds to spare were refused within milliseconds](K47-refused-with-time-to-spare.md)
- [s1-callers-2: with short timeouts, a slow shard got a healthy shard's events refused](s1-callers-2-slow-shard-starved-short-timeouts.md)
- [s1-clients-4: with nearly full disks, refused events crowded out the reads](s1-clients-4-refused-writes-crowd-out-reads.md)

## counters

- [`erase --wait` lasted as long as an overload](0.4-B19-erase-waits-for-the-load.md)
- [A figure that bad RAM or a bug spoils is served until the next comparison](0.4-B8-a-spoiled-figure-is-served.md)
- [Costly rows stalled a shard](0.4-costly-rows-stalled-a-shard.md)
- [history-1: a reset from before the window counted itself in its own reply](0.4-history-1-late-reset-does-not-clear-itself.md)
- [After a few costly reads, an idle cluster refused a small burst](0.4-press-1-stale-speed-refuses-a-small-burst.md)
- [rules-3: with `exclude_current`, a value stayed `correcting` through every recompute](0.4-rules-3-correcting-outlasts-recompute.md)
- [On crowded cores, an erasure held the stream until writes were refused](0.4-stall-1-an-erasure-holds-the-stream-on-crowded-cores.md)
- [A late copy's reply went by the wrong copy while an erasure was corrected](0.5-late-copy-of-an-erased-winner.md)
- [A second erasure didn't flag a key whose later copy was displaced](0.6-K12-second-erasure-misses-a-displaced-copy.md)
- [On a slow disk, the stream competes with the log (open)](0.6-K33-the-stream-competes-with-the-log.md)
- [An id that is sent for ever holds up its shard](0.6-K36-one-id-for-ever.md)
- [The reply to a very old copy can have that copy's own amount](0.6-K4-reply-to-an-expired-event.md)
- [A job that had failed could keep every later row in memory](0.6-a-failed-job-kept-every-later-row.md)
- [With hundreds of features, corrections take a node past its `--memory`](0.6-corrections-of-many-extremes.md)
- [Saving the held runs filled a nearly full disk again and again](0.6-disks-1-held-runs-fill-a-nearly-full-disk.md)
- [A lifetime `last_seen` is too early after two corrections (open)](0.6-last-seen-lacks-its-third-event.md)
- [A corrected lifetime max lacked its runner-up](0.6-leads-2-corrected-lifetime-max-lacks-its-runner-up.md)
- [With many groups, a node that returns can take four times its `--memory`](0.6-limits-3-returning-node-passes-its-memory.md)
- [One erasure a second got most of a moderate load refused (open)](0.6-limits-4-an-erasure-a-second-collapses-a-cluster.md)
- [A key with only new events of an erased member was flagged](0.6-new-events-of-an-erased-member-were-flagged.md)
- [A capture that was carried as a firm bound flagged a standby's lifetime `max` for good](0.6-return-3-firm-capture-flags-a-standbys-maximum.md)
- [A restored cluster counted a carried capture in a lifetime `max` that had ignored it](0.6-return-4-carried-capture-raises-a-restored-maximum.md)
- [An imported revision later changed a lifetime max](0.6-rules-4-imported-revision-later-changes-a-lifetime-max.md)
- [A lifetime missed an event that is dated exactly 1970](0.6-rules-6-event-dated-1970-is-missed-by-a-lifetime.md)
- [On a lean log, a reversal lost its card because that card had once been erased](0.6-rules-7-lean-log-drops-a-reversal-on-a-once-erased-card.md)
- [A carried loser was let go once it had been loaded again](0.6-seeds-2-carried-loser-is-let-go-once-loaded-again.md)
- [The oracle misjudged a reply to a copy of an expired event](0.6-seeds-3-a-reply-to-an-expired-event.md)
- [Amounts that tied within a corrected bound all expired](0.6-ties-with-a-corrected-bound-expire.md)
- [K18 and storage-1: an extreme keeps a displaced copy, and its recount fills the RAM](K18-storage-1-displaced-extremes.md)
- [K19: a replay after a day counts twice](K19-an-id-counts-twice.md)
- [K28: nothing bounded the provisional runs](K28-provisional-runs-pile-up.md)
- [K46: lasting overload sagged, and many writes ended `unknown`](K46-lasting-overload.md)
- [K55: the runs' indexes grew with the disk](K55-indexes-outgrew-the-memory.md)
- [K66 and K72 to K77: tests that were weakened, skipped or missing](K66-K72-to-K77-weakened-tests.md)
- [The property test failed on replies to expired events](counters-replies-to-expired-events.md)
- [The reply to an erased copy counted its id twice](erased-copy-beside-a-later-one.md)
- [After an erasure, a copy missed the earlier ones that an amendment had listed afresh](erasure-a-copy-missed-what-an-amendment-had-relisted.md)
- [A recent copy behind an erased one in the runs left a distinct count wrong](erasure-a-recent-copy-behind-an-erased-one-in-the-runs.md)
- [A read that waited through an amendment counted an erased member](erasure-a-waiting-read-kept-an-erased-member.md)
- [`explain` took 10 s with a damaged run](explain-waited-on-a-damaged-run.md)
- [Earlier retries use up an extreme's ranking](extremes-earlier-retries-use-up-a-ranking.md)
- [A run that the disk wouldn't remove outlasted an erasure](lead-refused-removal-kept-an-erased-key.md)
- [Background work filled the disk (reader-4, reader-5)](reader-4-5-background-work-filled-the-disk.md)
- [A reply took a later copy once the earliest had left the window](reply-took-a-later-copy.md)
- [A corrected import of a busy key stalled the other keys (s1-counting-3)](s1-counting-3-busy-key-stalled-the-others.md)
- [A backfill or an import on a busy key timed out that key's live events (s3-clients-1)](s3-clients-1-backfill-of-busy-key.md)
- [One held write kept every record that reads loaded (s3-storage-1)](s3-storage-1-held-write-pins-read-records.md)
- [s4-erase-5: after a restore, a replay brought back an erased identifier](s4-erase-5-recall-missed-the-earliest-copy.md)
- [user-6: an import with minute buckets stalled the cluster](user-6-fine-buckets.md)

## cover

- [With a very long backlog, a stream's start was too large for its link](0.6-a-streams-start-passed-the-links-limit.md)
- [A backlog kept a shard down long after the starvation that made it](s2-core-3-backlog-outlasted-starvation.md)

## deploy

- [The image trusted no certificate authority](0.4-O8-image-trusts-no-authority.md)
- [`helm rollback` after a growth took a shard down](0.4-operator-1-helm-rollback-takes-a-shard-down.md)
- [K33, K57: `helm upgrade` took out a second pod, and added pods that never became ready](K33-K57-helm-upgrades.md)
- [K36: each Helm pod could read every node's key](K36-pods-share-their-keys.md)

## event

- [K38: an erasure left a checksum of the original event](K38-checksum-outlives-an-erasure.md)

## export

- [`export buckets` lost some keys and repeated others as a feature moved](0.6-data-6-bucket-export-loses-keys-as-a-feature-moves.md)
- [An export gave no warning once the lease had ended](0.6-export-is-silent-after-the-lease.md)
- [An export left out an event for its carried copy](0.6-rules-2-export-drops-an-event-for-its-carried-copy.md)
- [An export that overlapped an erasure was half erased (operator-12)](operator-12-export-overlapped-an-erasure.md)
- [A long export of buckets left rows out (operator-3)](operator-3-long-bucket-export.md)

## feature

- [B15: a calendar feature kept its zone's old rules, and `features diff` showed nothing](0.4-B15-stored-zone-rules.md)
- [B45: a cluster takes 64 fields in its life](0.4-B45-64-fields-for-life.md)
- [An addition that is undone keeps the log long](0.4-aged-3-undone-addition-keeps-the-long-log.md)
- [A longer feature reopened another's closed gap](0.4-daily-1-longer-feature-reopens-a-completed-gap.md)
- [`features diff` didn't warn of a month without a feature](0.4-daily-3-diff-misses-a-month-of-unavailable.md)
- [data-17 and O4: the time zones' rules were out of date](0.4-data-17-built-in-time-zones-are-old.md)
- [overload-3: after ordinary expiry, a longer feature counted a live replay](0.4-overload-3-expiry-then-longer-feature-counts-replay.md)
- [A new event type got `explain --at` refused](0.4-past-1-new-event-type-refuses-explain-at.md)
- [A retirement after a longer window dated the expiry too early](0.4-retirement-dates-expiry-too-early.md)
- [rules-4: a longer feature counted the replay of an event that had expired](0.4-rules-4-new-feature-counts-replay.md)
- [Going back to 0.4 forgot a retired shard's expiry](0.4-vault-9-going-back-forgets-a-retired-shards-expiry.md)
- [Release 0.4 drops a waiver](0.4-waiver-3-the-last-release-drops-a-waiver.md)
- [A drop's rounds can end early](0.4-waiver-4-a-drops-rounds-end-early.md)
- [`features apply` can refuse a file that 0.5 took (open)](0.6-K45-split-groups-keep-their-slots.md)
- [Stored definitions with an unknown kind of feature caused a panic](0.6-fuzz-unknown-kind-panics.md)
- [A lifetime `max` that was added later counted a capture that had lost](0.6-late-1-added-lifetime-counts-a-carried-capture.md)
- [With exactly 64 fields, a retiring shard dropped its undone derived fields](0.6-late-2-full-schema-drops-undone-derived-fields.md)
- [On a lean log, a live revision of a pruned payment raised a lifetime `max`](0.6-round-4-lean-log-takes-a-live-capture-of-a-pruned-payment.md)
- [K54: a cluster takes 64 fields in its life](K54-64-fields-for-life.md)
- [K7: repeated resumes used a number twice](K7-numbers-used-twice.md)
- [`--complete` and `accept-loss` vouched for windows that came later (operator-1, members-1)](operator-1-complete-vouched-too-far.md)
- [s1-backup-1: after a restore, `--complete` vouched for fields that no feature read](s1-backup-1-complete-vouched-for-unread-field.md)

## featurefile

- [callers-4, and half of callers-3: a mistyped `where` list matched nothing](0.4-callers-4-mistyped-where-list-matches-nothing.md)
- [`outcome: != approved` counted the approvals](0.4-edges-1-negated-filter-counts-the-opposite.md)
- [Lines that YAML joins made a filter that matches nothing](0.4-files-5-joined-filter-lines-match-nothing.md)
- [A backup's feature file didn't parse if a name was `null`](0.4-keeper-2-backups-feature-file-does-not-parse.md)
- [`features apply` could refuse what `features show` prints](0.6-data-3-shown-features-cannot-be-applied.md)
- [A small feature file with nested aliases can exhaust the nodes' memory](0.6-guards-1-small-feature-file-exhausts-the-nodes-memory.md)
- [`features show` printed a file that `features apply` refused](0.6-guards-2-features-show-prints-a-file-that-apply-refuses.md)
- [Two last values described different events](0.6-leads-21-last-values-of-two-events.md)

## files

- [Installing a copy replaced files before it was known to fit](0.4-L19-copy-destroyed-own-files.md)
- [The runs of a cloned machine passed for the original's](K11-runs-of-a-clone.md)

## growth

- [`accept-risk all` undid a change that an intact shard had](0.4-B5-undone-change-of-features.md)
- [Tests that asked less than they had](0.4-W6-W7-weakened-tests.md)
- [A new member of the definitions split a cluster of two releases](0.4-again-1-expired-member-splits-a-mixed-cluster.md)
- [A rollback test sometimes missed its bug](0.4-steady-1-rollback-test-missed-its-bug.md)
- [An earlier release's export left out a lean log's gaps](0.6-leads-17-old-export-omits-a-lean-logs-gaps.md)
- [An earlier release's consumer left derived fields out of late events](0.6-leads-18-old-consumer-skips-derived-fields.md)
- [An earlier release's import left derived fields out](0.6-operator-3-old-import-skips-derived-fields.md)
- [A refused caller kept a rival cluster out of the log](0.6-refused-caller-hides-a-rival.md)
- [K12: a former cluster's write-ahead log was counted](K12-former-write-ahead-log.md)
- [The control shard was slow to confirm a change](control-shard-slow-to-confirm.md)
- [Tests that failed now and then](flaky-tests.md)
- [late-1: a node that moved while all were stopped kept the cluster down](late-1-moved-during-a-full-stop.md)
- [members-3: an emptied node took its id from its place in `--peers`](members-3-emptied-node-takes-wrong-id.md)
- [members-5: nodes that joined got a member's former address](members-5-former-address.md)
- [members-7: a removed node handed out its last map](members-7-removed-node-hands-out-its-map.md)

## grpcapi

- [Three edges of gRPC](0.4-O22-edges-of-grpc.md)
- [gRPC streams of large events take a node past its `--memory`](0.6-guards-7-grpc-streams-of-large-events-pass-the-memory-bound.md)
- [Two idle gRPC streams kept their token's large batches out](0.6-ledger-1-idle-streams-keep-batches-out.md)
- [K42: a short gRPC deadline gave an error in place of the flagged reply](K42-short-grpc-deadline.md)
- [Unary gRPC calls that timed out leaked the memory for calls](s3-load-1-timed-out-grpc-calls-leaked-memory.md)
- [Large or cancelled gRPC calls took a node to several times its memory](s4-clients-2-large-and-cancelled-grpc-calls.md)
- [s4-last2-2: a gRPC stream cleared the fields of another caller's request](s4-last2-2-stream-cleared-another-requests-fields.md)
- [Gzipped gRPC calls took a node past its memory](s4-net2-2-gzipped-calls-passed-the-memory.md)

## h2

- [HTTP/2 dropped its last replies to a slow reader](0.4-L21-http2-dropped-its-last-replies.md)

## history

- [A region that came back said `ok` after its standby was promoted](0.4-B9-returning-region-answers.md)
- [A folder that wasn't mounted became a new backup](0.4-O13-unmounted-folder.md)
- [A promotion that a look had seen died with its command](0.4-a-seen-promotion-dies-with-its-command.md)
- [`--follow` exited if it began in an outage](0.4-backup-8-follow-exits-in-an-outage.md)
- [Retiring a shard extended an accepted loss to later features](0.4-daily-4-retirement-extends-an-accepted-loss.md)
- [A correction with a later time goes unreported](0.4-pipes-12-later-correction-goes-unreported.md)
- [After a power cut, one missing control node stopped every shard](0.4-regions-1-one-missing-node-stops-every-shard.md)
- [With a backup of 0.4 still running, a restart stopped the region for good](0.4-regions-2-old-backup-never-ends-the-wait.md)
- [Healthy shards waited while the backup retried a lost one](0.4-regions-3-look-waits-behind-a-lost-shard.md)
- [A retired standby stopped the cluster at its next restart](0.4-regions-4-retired-standby-stops-the-cluster.md)
- [A region that waited for its last node counted as up](0.4-return-1-waiting-majority-counts-as-up.md)
- [A backup forgot a promotion that it had seen](0.4-return-2-seen-promotion-is-forgotten.md)
- [An export gave a returning region's figures without a warning](0.4-return-3-export-of-buckets-ignores-the-doubt.md)

## httpapi

- [A chunked event waited far past its timeout](0.4-clients-3-timeout-ignored-while-waiting-for-memory.md)
- [A batch in parts let one down shard get the others' events refused](0.6-check-1-one-down-shard-refuses-a-whole-batch.md)
- [With many features, large batches take a small node past its `--memory`](0.6-guards-3-batches-of-three-tokens-pass-the-memory-bound.md)
- [s2-clients-1, s2-clients-2: batches took a node to three times `--memory`](s2-clients-1-2-batches-passed-the-memory.md)

## ids

- [B38: a recall missed an id whose first few copies had expired](0.4-B38-recall-after-the-first-copies-expired.md)
- [One id that was used over and over stalled its shard](s3-storage-2-reused-id-stalls-the-shard.md)

## importer

- [A restored cluster can't flag what its source takes later](0.4-B10-restored-copy-cannot-flag-later-events.md)
- [B14: some mistaken files loaded with exit status 0](0.4-B14-files-that-load-wrongly.md)
- [An erased identifier returns with an earlier export or backup](0.4-B37-erased-identifier-returns-with-an-earlier-backup.md)
- [B41: a message repeated an identifier that stood in the header](0.4-B41-identifier-in-a-header.md)
- [B47: part of a cluster's own export flags every feature (open)](0.4-B47-part-of-an-own-export.md)
- [A CSV's `TRUE` missed a filter that was added later](0.4-edges-5-csv-booleans-miss-a-later-filter.md)
- [Five sound commands failed](0.4-edges-7-three-needless-refusals.md)
- [A rounded time loaded from a JSON string](0.4-files-2-rounded-time-in-json-now-loads.md)
- [A word of the title got sound rows rejected](0.4-files-3-title-word-rejects-sound-rows.md)
- [Expired rows in order of time changed the map for each batch](0.4-loading-2-expired-rows-change-the-map-per-batch.md)
- [Stricter checks refused four sound inputs](0.4-loading-4-sound-files-now-refused.md)
- [`--timezone` shifted Spark's times](0.4-pipes-10-timezone-shifts-sparks-times.md)
- [More booleans missed a filter on `true`](0.4-pipes-3-booleans-that-still-miss-their-filter.md)
- [A damaged gzip file was counted before its checksum failed](0.4-pipes-4-garbled-rows-load-before-the-checksum.md)
- [Two bare quotes swallowed the rows between them](0.4-pipes-5-two-bare-quotes-swallow-rows.md)
- [One ancient Kafka record kept a later feature unavailable for months](0.4-pipes-6-one-ancient-record-flags-a-later-feature.md)
- [An export with a dropped event type couldn't be completed or backtested](0.4-replay-2-export-with-a-dropped-type-cannot-be-completed.md)
- [`N` was imported as `false` beside a filter on `Y`](0.4-rest-3-a-filters-spelling-loses-its-opposite.md)
- [A restore left out an event type, and exited 0](0.4-rows-1-left-out-type-is-forgotten.md)
- [The booleans `t` and `f` still loaded as letters](0.4-rows-3-t-and-f-beside-true-load-as-letters.md)
- [Booleans written as `1` and `0` missed a filter on `true`](0.4-rows-5-booleans-as-1-and-0.md)
- [A two-line address stopped a sound import](0.4-sheets-1-two-line-address-stops-an-import.md)
- [Two stray quotes swallowed rows again](0.4-spark-3-stray-quotes-swallow-rows-again.md)
- [Without a control majority, a pipe stopped 20 s after an expired row](0.4-standby-4-expired-row-still-stalls-a-pipe.md)
- [A backtest of half an export exited 0](0.4-tickets-4-backtest-of-a-part-of-an-export.md)
- [upgrade-2: a restore that an earlier release began never ended](0.4-upgrade-2-interrupted-restore-never-ends.md)
- [upgrade-3: a killed restore never ended from a copy of its file](0.4-upgrade-3-refetched-old-export-never-ends.md)
- [An export's tagged revisions left a backtest's windows](0.6-again-1-tagged-revisions-leave-a-backtests-windows.md)
- [A restored export's tagged payments counted in no other lifetime feature](0.6-again-3-restored-export-drops-tagged-payments-from-lifetimes.md)
- [An export of 0.6 brought an overstated `since` into a new cluster](0.6-copies-1-export-of-0.6-brings-an-overstated-since.md)
- [An import from a pipe took a revision's number for an amount](0.6-data-11-pipe-takes-a-revision-for-an-amount.md)
- [An import from an open pipe never noticed a break](0.6-data-8-open-pipe-never-notices-a-break.md)
- [Old payments backdated a lifetime on logins](0.6-field-14-old-payments-backdate-a-login-lifetime.md)
- [The first of several tables completed the history of all](0.6-first-table-completes-the-others.md)
- [An import failed if a shard retired as it started](0.6-import-fails-if-a-shard-retires-at-its-start.md)
- [A resumed import vouched for rows that it had left out](0.6-ways-7-resumed-import-vouches-for-rows-it-left-out.md)
- [An import rejected a request's body that had a stamp](0.6-ways-9-import-rejects-a-body-with-a-stamp.md)
- [A restore's gap began too late, ended too early, and was closed by a broken pipe (K13, K14, K15)](K13-K14-K15-the-gap-of-a-restore.md)
- [An erased identifier returned with a restore (K37)](K37-erased-identifier-returns.md)
- [K63: `import -` doesn't load rows as they arrive](K63-import-waits-for-its-pipe.md)
- [A large event couldn't be restored from JSON Lines (clients-9)](clients-9-large-event-not-restored.md)
- [Half of a backup was restored as if it were whole (operator-14)](operator-14-cut-backup.md)
- [`import --resume` vouched for rows that the cluster had lost (operator-5)](operator-5-checkpoint-outlived-a-loss.md)
- [s1-backup-2: a restore of over a minute stopped flagging short windows](s1-backup-2-long-restore-stopped-flagging.md)
- [s1-backup-3: an earlier release's backup hid a missing part of another](s1-backup-3-earlier-backup-hid-missing-part.md)
- [s1-backup-4: an older whole backup made a cluster forget a partial restore](s1-backup-4-older-backup-cleared-partial-restore.md)
- [s1-backup-5: one bad CSV row was taken for a header, and stopped the import](s1-backup-5-bad-row-taken-for-header.md)
- [s1-backup-7: a restore flagged nothing while it loaded the files before the backup](s1-backup-7-records-before-backup-unflagged.md)
- [The restore of an upgraded cluster counted replays twice (s1-counting-1)](s1-counting-1-restore-counted-replays-twice.md)
- [An interrupted import forgot its rows without notes](s2-final-1-interrupted-import-forgot-undated-rows.md)
- [Two wrong zeros after a restore with `--column` (s2-restore-2, s2-restore-3)](s2-restore-2-3-renamed-fields.md)
- [s2-restore-4: `--complete` took an older backup for that of a part without notes](s2-restore-4-older-backup-vouched-for.md)
- [s2-restore-5: running a killed piped restore again didn't end its gap](s2-restore-5-killed-piped-restore.md)
- [s2-restore-6: a note that arrived late flagged every feature without an end](s2-restore-6-late-note.md)
- [A backfill stalled a restore of rows without notes](s3-backfill-stalled-a-restore.md)
- [s3-import-1 to 5: notes that spoke for other rows, and three smaller finds](s3-import.md)
- [s3-user-1: a Parquet column of JSON loaded with its quotes](s3-user-1-parquet-json-column.md)
- [s3-user-3: `--column` was refused for the partition folder of nulls](s3-user-3-null-partition.md)
- [s3-user-4: a lone pipe with `--scale` needed `$TMPDIR`](s3-user-4-lone-pipe.md)
- [s3-user-5: a file that `pzstd` packed was refused](s3-user-5-pzstd.md)
- [s3-user-6: a cluster's own empty Parquet export flagged every feature](s3-user-6-own-empty-export.md)
- [s4-bulk2-1: the first part of a newer backup made an older one pass for it](s4-bulk2-1-newer-first-part-dated-an-older-backup.md)
- [s4-bulk2: a backup from which a field was removed passed for whole](s4-bulk2-backup-without-a-field.md)
- [s4-bulk2: a later CSV header was taken for a bad row](s4-bulk2-header-taken-for-a-bad-row.md)
- [s4-import-1: a note without totals spoke for any rows](s4-import-1-notes-without-totals.md)
- [s4-operator-1: an own export hid an empty backup without a note](s4-operator-1-own-export-hid-an-empty-backup.md)
- [s4-operator-3: `--ignore hashed` had a backup's hashes hashed again](s4-operator-3-ignore-hashed.md)
- [s4-operator-4: a split own export blocks `--complete` for the backup beside it](s4-operator-4-split-own-export-blocks-complete.md)
- [s4-operator-5: an own export hid rows whose fingerprint is in their folder](s4-operator-5-fingerprint-in-a-folder.md)
- [An import or a consumer outlasted a return on snapshots](snapshots-imports-and-consumers-outlasted-a-rollback.md)
- [tools-4: two needless refusals, and a removed node's status](tools-4-three-needless-refusals.md)

## inline

- [A worker with 28 GiB of records panicked, and erasures' memory was in no budget](0.6-L11-memory-in-no-budget.md)
- [A worker's references wrap round](heap-references-wrap.md)
- [`--memory` didn't bound the process](stress-1-storage-3-4-memory-bound.md)

## inspect

- [`explain` stated a reply that was never served, after earlier events were restored](0.6-tools-1-explain-states-a-reply-behind-restored-events.md)
- [An old correction was outranked in every import (s2-operator-1)](s2-operator-1-old-correction-outranked-for-ever.md)

## intake

- [A name that a caller made up could reach the log](0.6-K62-undeclared-names-were-logged.md)
- [An integer in a key took a rounded number](0.6-leads-15-rounded-integer-keys-share-a-counter.md)
- [A longer feature let a live revision change a lifetime max](0.6-rules-8-longer-feature-lets-a-revision-change-a-lifetime-max.md)
- [With a `same` first in the file, unconfirmed mistakes were reported](0.6-ways-1-same-first-skips-the-recheck.md)
- [Oversized values filled the proxy's memory for resends](0.6-ways-6-oversized-values-crowd-out-resends.md)
- [The upgrade stranded some emails and networks (K21)](K21-upgrade-stranded-keys.md)
- [A read that crossed a change of features kept its old list (members-9)](members-9-upgraded-read-kept-its-list.md)
- [s2-clients-4: the two cases of a Cherokee letter made two email keys](s2-clients-4-cherokee-emails.md)

## journal

- [Another cluster's write-ahead log was handed back](0.4-leftover-1-another-clusters-copy-is-handed-back.md)
- [A closed replica pinned the write-ahead log (reader-7)](reader-7-closed-replica-pinned-the-wal.md)

## kafka

- [A partition that a remade topic gains goes by its former offset](0.4-pipes-14-gained-partition-keeps-a-former-offset.md)
- [A slower consumer rewound the others' offsets](0.4-spark-1-slower-member-rewinds-offsets.md)
- [A consumer waited for records that Kafka had lost](0.6-consumer-waits-for-a-lost-end.md)
- [A consumer took a replay that 0.6 had begun for a lost end](0.6-copies-3-consumer-takes-a-replay-of-0.6-for-a-lost-end.md)
- [One Kafka record's chosen window had the others set aside](0.6-data-1-one-records-window-sets-others-aside.md)
- [A slow clock kept a group from going back](0.6-data-10-slow-clock-keeps-a-group-from-going-back.md)
- [An offset without a trail hid a break](0.6-data-13-offset-without-a-trail-hides-a-break.md)
- [A consumer that had missed 33 maps exited](0.6-data-2-consumer-exits-after-33-missed-maps.md)
- [A consumer that went back missed that Kafka had lost a partition's end](0.6-data-9-going-back-skips-records-after-kafka-lost-its-end.md)
- [A replay stepped over compacted records without a word](0.6-leads-3-replay-steps-over-compacted-records.md)
- [A consumer exited if the cluster came back before Kafka](0.6-ways-3-consumer-exits-when-it-rejoins.md)
- [A consumer trusted what it had read ahead, while compaction went on](0.6-ways-4-read-ahead-hides-compaction.md)
- [After a break, a consumer of many partitions stalled](0.6-ways-8-consumer-stalls-after-a-break.md)

## link

- [Two tests of links stalled their own links](0.4-link-tests-stalled-their-own-links.md)
- [Starved clients dialled for ever, and `velocity load` never exited](0.6-clients-12-load-hangs-in-a-storm-of-dials.md)
- [K71: the links' watch closed healthy connections on starved cores](K71-slow-links-were-closed.md)
- [s4-clients-1: links stayed with a machine that was given up, after its name was repointed](s4-clients-1-repointed-name.md)

## machine

- [With a node dead, each collection of garbage made a slow second](0.6-K71-survivors-halt-to-collect.md)
- [A survivor that was short of memory collected garbage without halting](0.6-K73-go-collected-first-when-memory-was-short.md)
- [A needed node put off the collection that would have grown its room](0.6-a-needed-node-never-grew-its-room.md)
- [K34: the default bound missed limits, and the collector's limit missed stacks](K34-limits-of-the-process.md)

## main

- [`erase --every-field` took a prefix or a domain from everybody's events](0.6-rules-5-every-field-erases-a-shared-prefix.md)

## membership

- [core-5: a machine that was given up came back, and kept putting its successor out of service](core-5-replaced-machine-returns.md)
- [core-6: a leader with a wrong clock stopped expiry and comparisons on the healthy replicas](core-6-leader-with-a-wrong-clock.md)

## node

- [On starved cores, an import still got requests refused](0.4-press-2-import-still-fails-requests.md)
- [With a standby, a minority gave no stale values after 10 s](0.4-regions-5-minority-loses-stale-values.md)
- [Each new map stopped a node's answers for half a second](0.6-growth-4-each-new-map-stalls-the-nodes.md)
- [Very many shards take a small node past its `--memory`](0.6-growth-6-many-shards-pass-the-memory-bound.md)
- [s3-moves-6: on full cores, a restart during an import flags answers (mostly fixed)](s3-moves-6-restart-on-full-cores.md)

## objects

- [Without `s3:ListBucket`, a missing mark was an unexplained error](0.4-O10-missing-mark-is-denied.md)
- [A failure to get keys for S3 was hidden](0.4-O11-hidden-credential-errors.md)
- [A bucket with Object Lock refused every write](0.4-O12-object-lock.md)
- [An overlapping write wasn't taken for a lost race](0.4-O14-conflict-is-a-lost-race.md)
- [Some servers let a conditional write pass on a deleted file](0.4-O16-ignored-conditions.md)
- [`AWS_REGION` hid the other region's bucket](0.4-O9-region-of-the-machine.md)

## pool

- [Four reports sent operators the wrong way](0.4-B48-misleading-reasons.md)
- [A busy client with a slow clock dated its events' arrival too early](0.4-arrival-1-slow-clock-client-backdates-arrival.md)
- [Through a proxy, one slow shard got another's events refused](0.4-clients-4-slow-shard-holds-back-the-others.md)
- [A client went by a role that its token no longer had](0.4-idle-link-kept-a-former-role.md)
- [One node's clock decided whether a busy client relayed](0.4-one-fast-clock-made-clients-relay.md)
- [A pool recovered from an abandoned map only if its owner saw to it](0.4-pool-never-replaced-itself.md)
- [One node's lower role outlasted that node](0.4-role-of-the-last-welcome.md)
- [A busy proxy turned read-only after a network fault](0.4-spare-2-proxy-turns-read-only.md)
- [A call that was started from `Done` overflowed the stack](0.6-clients-6-restart-from-done-overflows-the-stack.md)
- [The same overflow came when a client replaced its pool](0.6-leads-12-replaced-pool-overflows-the-stack.md)
- [A consumer without a spare descriptor panicked](0.6-ways-5-consumer-panics-without-descriptors.md)
- [clients-2, K62: a Go client kept an old map, old addresses and removed nodes](clients-2-K62-client-kept-old-news.md)
- [clients-3: closing a Go client killed the caller's process](clients-3-close-overflowed-the-stack.md)
- [clients-4: one goroutine's `Together` held every other call](clients-4-together-held-other-calls.md)
- [late-2, K39: a slow shard, or one token's flood, got other calls refused](late-2-slow-shard-fills-the-window.md)
- [s1-callers-1: a job with a long timeout got every other call refused](s1-callers-1-patient-job-starved-scorer.md)
- [s1-clients-1: a Go client kept its token's first role](s1-clients-1-client-kept-its-first-role.md)
- [s3-core-1 to 5: a change of address left callers and nodes behind](s3-core-1-to-5-changes-of-address.md)

## prometheus

- [No alert paged when every node was down](0.6-field-3-no-page-when-every-node-is-down.md)
- [A few bad values paged the operator of a healthy cluster](0.6-field-4-a-few-bad-values-page-through-a-proxy.md)

## realhost

- [K69: on busy cores, a cluster stayed unready for minutes after its faults](K69-starved-threads-stopped-the-node.md)
- [With many shards on few cores, a backfill left live events `unknown`](s3-load-2-backfill-with-many-shards.md)

## relay

- [With two of five nodes silent, a proxy failed most of a burst](0.4-promises-1-two-silent-nodes-of-five-fail-a-proxys-batch.md)
- [Quiet clients with short deadlines never left a cut-off zone](0.4-relays-1-short-deadlines-never-leave-a-cut-off-zone.md)
- [Offering shed events to every node fed an overload](0.4-relays-3-overload-stores-less-and-leaves-events-unknown.md)
- [Where answers were slow, silent nodes still failed part of a burst](0.4-slow-4-two-silent-nodes-still-fail-part-of-a-batch.md)
- [Quiet clients whose links all led to a cut-off zone stored nothing](0.4-threads-1-quiet-clients-stuck-on-one-zone.md)
- [After an outage, quiet clients kept a link to every node](0.6-machines-2-clients-keep-a-link-to-every-node.md)
- [Two nodes with wrong clocks made a proxy give up right stamps](0.6-nodes-with-wrong-clocks-dispute-stamps.md)

## rollout

- [A giver that couldn't gain finished a whole further round](0.4-a-giver-finished-a-vain-round.md)
- [Tests that others replaced](0.4-replaced-tests-checked.md)
- [s3-operator-4: erasures at once still grew the control log quadratically](s3-operator-4-erasures-at-once.md)

## roundtrip

- [An import didn't report some corrections without effect](0.6-K13-import-misses-corrections-without-effect.md)
- [A history in whole seconds undid live revisions](0.6-field-10-history-in-whole-seconds-undoes-revisions.md)
- [`explain` misdated a lifetime](0.6-field-13-explain-misdates-a-lifetime.md)
- [The test of reboots took a reload for an echo](0.6-test-of-reboots-took-a-reload-for-an-echo.md)
- [After a planned switch and a restart, no backup could clear the new region's doubt](0.6-upgrade-5-promoted-region-stays-stale-after-a-restart.md)
- [After a resharding, a row was outranked in every import](import-a-moved-key-stayed-outranked.md)

## runs

- [A merge before the log had a time voided the earlier runs](0.6-merge-before-the-first-log-time-voids-keys.md)
- [A damaged filter hid keys, and an unreadable one ended the node](K22-damaged-mapped-filters.md)
- [A closed store still held the files that it was freeing](counters-a-closed-store-still-held-its-strays.md)
- [Removing a file emptied its hard links](lead-removal-emptied-hard-links.md)

## security

- [B28: a copy of `tokens` that stalled between two lines revoked the rest for good](0.4-B28-stalled-copy-of-tokens.md)
- [A renamed token that was revoked came back on a rebuilt node](0.4-keeper-1-renamed-token-returns-on-a-rebuilt-node.md)
- [clients-5, clients-6: renewed or bad credentials locked callers out](clients-5-6-reloads-locked-callers-out.md)
- [Credentials that an editor had saved were refused without a cause](credentials-with-a-byte-order-mark.md)
- [s2-second-2: a token that had been renamed came back after its revocation](s2-second-2-renamed-token-came-back.md)

## server

- [A frozen file system hung a node's admin calls](0.4-B30-frozen-file-system-hung-admin-calls.md)
- [A node can pass `--memory`](0.4-B31-memory-past-the-bound.md)
- [A removed node took its former id from a member that was cut off](0.4-B32-rejoin-through-a-cut-off-member.md)
- [A graceful stop can drop a request](0.4-B33-stop-drops-a-request.md)
- [B40: a revoked token worked again on an emptied node](0.4-B40-emptied-node-revived-tokens.md)
- [Without TLS, one caller's flood gets others refused](0.4-B44-flood-without-tls.md)
- [B50: no second cluster version had ever run](0.4-B50-one-cluster-version.md)
- [access-1: some admin actions left no line in the log](0.4-access-1-admin-actions-unlogged.md)
- [A node without seats refused every call, and stayed ready](0.4-again-3-seatless-node-refuses-but-stays-ready.md)
- [clients-2: a revoked token lasted up to 3 s on an open link](0.4-clients-2-revoked-token-lasts-3s.md)
- [A read error made a node forget its revoked tokens](0.4-disk-3-read-error-wipes-revocations.md)
- [A node that had joined after the snapshots wasn't heard](0.4-fork-4-node-that-joined-after-the-snapshots.md)
- [overload-1: a node whose clock was 1 to 5 s behind still stamped events](0.4-overload-1-slow-clock-node-still-stamps.md)
- [privacy-1 and access-2: an identifier in a mistaken URL reached the node's log](0.4-privacy-1-admin-log-keeps-a-raw-identifier.md)
- [A node without seats stamped events for 2 s after its clock stepped](0.4-promises-4-seatless-node-stamps-for-2s-after-a-clock-step.md)
- [A stop that outlasted its drain flagged relayed calls](0.4-relays-2-long-drain-flags-relayed-reads.md)
- [`explain --at` refused a window of five events](0.4-slow-1-explain-at-refuses-a-window-of-five-events.md)
- [A stopping proxy answered 500](0.4-stopping-proxy-answered-500.md)
- [A cut-off node said that no key was busy, and the Go client asked it](0.4-top-through-a-cut-off-node.md)
- [A storm of handshakes kept probes out, and could outlast its cause (open in part)](0.6-K27-storms-of-handshakes.md)
- [A removed node's key could flag or stop the cluster](0.6-K61-a-removed-nodes-key-stops-the-cluster.md)
- [A joined node that lost its disk never came back, once the nodes in its `--join` had left](0.6-core-3-emptied-joiner-never-finds-its-cluster.md)
- [Idle connections kept new scorers and probes out of a proxy](0.6-field-17-idle-connections-fill-the-proxy.md)
- [`features apply --if-version` was logged without its path](0.6-guards-6-apply-if-version-is-logged-as-unknown.md)
- [A lost history's map made other nodes exit](0.6-leads-22-nodes-exit-on-a-lost-map.md)
- [With TLS, nodes that an accepted risk had left out never learned it](0.6-record-2-tls-hides-that-a-shard-runs-twice.md)
- [K23, K39: callers could take any amount of memory, and one token all of it](K23-K39-callers-memory.md)
- [K24, clients-7: callers' connections shut out storage and other nodes](K24-clients-7-connections.md)
- [Probes hung on a frozen file system (K32)](K32-probes-hung-on-a-frozen-disk.md)
- [K35: a `client-read` token obtains the hashing secret](K35-client-read-obtains-the-secret.md)
- [K52: a graceful stop lost requests](K52-stop-lost-requests.md)
- [K58: rejected events moved no metric and left no log line](K58-rejected-events-unseen.md)
- [K60: what proxies send, and two limits that weren't the documented ones](K60-proxies-and-limits.md)
- [K61: a new data folder's parent wasn't synced](K61-new-folder-not-synced.md)
- [An export kept a failed replica closed (reader-6)](reader-6-export-kept-a-replica-closed.md)
- [s1-clients-2: adding a caller brought a revoked token back](s1-clients-2-revoked-token-came-back.md)
- [s2-second-3: batches over HTTP/2 were refused without waiting](s2-second-3-http2-batches-refused-at-once.md)
- [Replies that wait for a slow caller take a node to several times its memory](s3-clients-2-unread-replies-passed-the-memory.md)
- [s3-last-1: a new address that drops packets made the documented roll an outage](s3-last-1-silent-new-address.md)
- [Three small finds: a join that spun, advice that couldn't help, and an outage without a name](s3-last-2-three-small-finds.md)
- [s4-history-3: a removed node joined again under its former id, and stayed out](s4-history-3-rejoin-through-an-old-map.md)
- [One refusal failed a proxy's other calls](s4-net2-3-refusal-failed-a-proxys-other-calls.md)

## shardlog

- [A sound log was called damaged when it was packed during an export](0.4-storage-1-sound-log-called-damaged.md)
- [One resent id made all replicas call their logs damaged](0.4-storage-3-resend-makes-all-replicas-see-damage.md)
- [Damage in a segment's index of keys was never reported or mended](0.4-storage-4-damaged-key-index-never-mended.md)
- [A cached index hid a log file's damage from its mend](log-cached-index-hid-damage-from-a-mend.md)
- [Three bugs where an erasure meets packing, mending and copying](review-of-sweeps-copies-and-mends.md)

## sim

- [Older disks passed after a reboot, though other nodes could have told](0.4-B1-older-disks-in-a-larger-cluster.md)
- [Parts of two folders without labels pass for one](0.4-B16-mixed-folders-without-labels.md)
- [A folder passed for whole though an empty one had replaced it](0.4-B2-empty-successor.md)
- [A second fault during a catch-up has writes refused](0.4-B20-second-fault-during-a-catch-up.md)
- [On full cores, an import stalled and took the requests with it](0.4-B21-a-slow-import-logged-rows-twice.md)
- [After an accepted risk, a shard waits for a copy of its log (open)](0.4-B26-resume-waits-for-a-copy.md)
- [A folder that was left for a snapshot passed for whole](0.4-B3-snapshot-left-behind.md)
- [A doubt that couldn't be saved was forgotten](0.4-B4-notes-saved-once.md)
- [Counts that lacked lost events were `ok`](0.4-B5-accepted-risk-unflagged.md)
- [A returning node dropped an erasure that an accepted risk had lost](0.4-B5-undone-erasure.md)
- [A kept log could not be read, and any erasure deleted it](0.4-B7-kept-logs-were-of-no-use.md)
- [A passing error in a mend cost the whole log](0.4-L10-passing-error-cost-the-log.md)
- [A sound replica failed its own audit if its log expired meanwhile](0.4-L12-expiry-during-a-replicas-own-audit.md)
- [A demotion waited for as long as keys moved](0.4-L15-demotion-waits-for-a-move.md)
- [L6: a restart forgot that an entry had brought an erased identifier back](0.4-L6-restart-forgot-a-returned-identifier.md)
- [One shard's stuck amendment stopped erasures on the node's others](0.4-L8-stuck-amendment-held-the-turn.md)
- [Two tests had been changed to avoid packing and regrouping](0.4-W4-tests-that-avoided-packing-and-regrouping.md)
- [A damaged log waits beside a serving majority](0.4-a-damaged-log-waits-beside-a-majority.md)
- [`accept-risk` flagged a shard that was about to resume anyway](0.4-accept-risk-cut-the-wait-for-observers.md)
- [One change of the map hid a node that had joined after the snapshots](0.4-branch-1-one-change-hides-a-node-that-joined-after-the-snapshots.md)
- [Old copies cast out the nodes that had the events](0.4-branch-2-old-copies-outbid-the-intact-majority.md)
- [A lost map still split off the nodes that held the seats](0.4-branch-3-lost-map-still-splits-off-the-new-nodes.md)
- [A lost map still retired a live shard during an election](0.4-branch-4-lost-map-still-retires-a-live-shard.md)
- [A folder without its write-ahead log passed for whole](0.4-core-1-missing-wal-passes-for-whole.md)
- [A damaged log left no room for its successor](0.4-core-2-damaged-log-fills-the-disk.md)
- [Restarts under new host names condemned whole folders](0.4-core-3-restarts-condemn-whole-folders.md)
- [A node that had moved and lost its `homes` file never served](0.4-core-4-missing-homes-file-strands-a-node.md)
- [One flipped byte and `accept-risk` deleted the last log](0.4-core-5-accept-risk-deletes-the-last-log.md)
- [Damage that an erasure found cost the whole log](0.4-core-6-erasure-blocks-the-mend.md)
- [A restart gave up a shard that the stored map lacked](0.4-disk-1-unsaved-map-drops-new-shard.md)
- [An older folder that was found out on a full disk passed after a reboot](0.4-disk-2-full-disk-forgets-older-folder.md)
- [erasure-1: while an erasure was repeated, replays counted again](0.4-erasure-1-repeated-erasure-lets-replays-count.md)
- [`explain --at` missed the last events before an outage](0.4-explain-at-misses-events-before-an-outage.md)
- [A resume from snapshots of 0.4 went unnoticed](0.4-fork-1-snapshots-from-before-the-upgrade.md)
- [A shard that both histories added was spliced](0.4-fork-2-shard-added-in-both-histories.md)
- [A lost map retired a live shard](0.4-fork-3-lost-map-retires-a-live-shard.md)
- [A lost map split off the nodes that held the seats](0.4-fork-5-lost-map-splits-off-the-new-nodes.md)
- [Hand-backs multiplied the rows in the logs](0.4-hand-backs-multiply-rows.md)
- [A diverged log's field was handed back as another](0.4-last-1-hand-back-reads-one-field-as-another.md)
- [With an erasure in each history, one is lost](0.4-last-2-erasures-in-both-histories.md)
- [A diverged log with other definitions stays, and holds up erasures](0.4-last-4-diverged-log-stays.md)
- [Restarts kept a late observer from being heard](0.4-late-observer-after-restarts.md)
- [New features and backups silently lacked imported events whose home was lost](0.4-leads-2-lost-home-hides-imported-events.md)
- [A demoted cluster stored an import after its final backup](0.4-leads-3-demoted-cluster-stores-an-import.md)
- [The runbook's copy of a removed node's disk lacked its last events](0.4-ledger-1-runbook-copy-drops-the-last-events.md)
- [A node that returned after its shard had retired dropped its last events](0.4-ledger-2-returning-node-drops-its-write-ahead-log.md)
- [A returning disk's last events lost the type or field that a risk had undone](0.4-ledger-3-last-events-lose-an-undone-type-or-field.md)
- [After a lost shrink, a returning disk's last events never reached their keys](0.4-ledger-4-last-events-miss-their-keys-after-a-lost-shrink.md)
- [An old loss kept a node with a bad sector out of service](0.4-leftover-2-an-old-loss-keeps-a-node-out.md)
- [Snapshots from before the upgrade's end could outrun their observer](0.4-losses-1-answered-call-skips-the-observer.md)
- [A seat of both histories never rejoined its majority](0.4-maps-1-seat-in-both-histories-never-rejoins.md)
- [`accept-risk` skipped a shard that only former seats served](0.4-meeting-2-accept-risk-skips-a-shard-that-former-seats-serve.md)
- [A cluster that 0.4 took down with many shards can't finish the upgrade](0.4-mending-1-many-shards-cannot-finish-the-upgrade.md)
- [A replica that had mended its log never rebuilt a damaged run](0.4-mending-2-mended-replica-never-rebuilds-its-runs.md)
- [Damage that a replay meets costs the whole log](0.4-mending-3-damage-in-a-replay-costs-the-log.md)
- [A late loss missed keys that had moved](0.4-observe-1-late-loss-misses-keys-that-moved.md)
- [A known loss stayed `ok` without the control shard](0.4-observe-2-known-loss-stays-ok-without-the-control-shard.md)
- [A late observer's map froze the control shard](0.4-observe-3-late-observers-map-keeps-the-loss-unflagged.md)
- [A late observer dropped the only tombstone](0.4-observe-4-late-observer-drops-the-only-tombstone.md)
- [A newer disk wedges the control shard](0.4-observe-5-newer-disk-wedges-the-control-shard.md)
- [A node with a full disk couldn't start from a newer map](0.4-overload-2-full-disk-node-cannot-start.md)
- [An explanation and a backup missed a loss that was just accepted](0.4-promises-3-explain-and-backup-miss-a-loss.md)
- [Making a lost change again overruled the operator](0.4-redo-1-redone-change-overrules-a-rollback.md)
- [An older copy's map named no observers](0.4-resume-1-old-snapshot-knows-no-observers.md)
- [In a mixed cluster, an accepted risk flagged nothing](0.4-resume-3-mixed-cluster-accepts-risk-unflagged.md)
- [An accepted risk had every once-erased card refused](0.4-resume-4-accepted-risk-refuses-once-erased-cards.md)
- [A hand-back returned a card that its own log had erased](0.4-resume-5-hand-back-drops-its-own-erasures.md)
- [Observers passed copies of logs that had been replaced since](0.4-resume-6-observers-miss-snapshots-from-before-a-drain.md)
- [A standby that retired shards stopped following](0.4-return-4-shrink-starves-a-standbys-restore.md)
- [`top` left out live events that came late](0.4-rules-6-top-hides-late-events.md)
- [A node that missed a shrink deleted the last copy of the retired shard](0.4-shards-2-returning-node-deletes-last-copy.md)
- [Many shards took an idle cluster down for good](0.4-shards-3-many-shards-never-recover.md)
- [A new shard that lost its disks read `ok` 0, though its giver had every event](0.4-shards-4-new-shard-lost-in-the-last-step.md)
- [Older copies outranked three intact replicas](0.4-short-1-old-copies-outrank-the-intact-replicas.md)
- [A former cluster's tombstones erased keys of a new one](0.4-short-2-former-clusters-tombstones.md)
- [Copies from before `upgrade finish` never ask a late observer](0.4-short-3-snapshots-from-before-finish.md)
- [A newer disk's log was deleted unread](0.4-short-4-diverged-log-deleted-unread.md)
- [Removed nodes on old snapshots run beside their cluster](0.4-short-6-removed-nodes-run-beside-the-cluster.md)
- [An emptied peer made a replay give up a log that the third node could mend](0.4-slow-3-an-emptied-peer-makes-a-replay-give-up-its-log.md)
- [Events that are loaded again and again grow dearer](0.4-stall-2-events-that-are-loaded-again-grow-dearer.md)
- [After a long outage, a needless ballot unseated a replica](0.4-stall-3-a-needless-ballot-unseats-a-replica.md)
- [With a node down, work that had met damage never went on](0.4-storage-2-erasure-blocks-mending.md)
- [`logged_later` counted only a part of the late events](0.4-tickets-3-logged-later-counts-a-part.md)
- [`explain --at` counted the replays of expired events](0.4-tools-2-explain-at-counts-replays-of-expired-events.md)
- [Older copies still cast out intact nodes](0.4-twig-3-old-copies-still-cast-out-the-intact-majority.md)
- [A node joined a resume that it knew to be short](0.5-histories-a-node-joined-a-resume-that-it-knew-to-be-short.md)
- [A replica went on leaving keys to peers that a caller got no values from](0.6-K34-left-keys-waited.md)
- [A replica whose resident records differed left service though it was needed](0.6-K35-wrong-residents-stopped-a-needed-replica.md)
- [A copy from two peers could join files of two histories](0.6-K9-a-copy-from-two-peers.md)
- [A rebuild copied a file whose filter was damaged](0.6-T9-a-copy-took-a-damaged-filter.md)
- [A log that had fallen far behind stayed behind](0.6-a-backlog-kept-itself-going.md)
- [A backup and a standby lacked the fields that their source had got back](0.6-a-backup-lacks-undone-fields.md)
- [A corrected lifetime `max` lost its flag when its key moved](0.6-a-moved-key-loses-its-bound.md)
- [A slow network made the proxy drop all that it had kept](0.6-clients-8-slow-welcome-drops-kept-events.md)
- [Columns took the last spare time of a busy node](0.6-columns-took-a-busy-nodes-last-cpu.md)
- [After a change of features, a replica that was needed while it caught up stored nothing](0.6-core-1-feature-change-stops-a-needed-replica.md)
- [With one node down, a full disk and a restart left the shard down](0.6-core-2-full-disk-and-a-restart-leave-the-shard-down.md)
- [A salvaged node whose disk was over half full never handed its events back](0.6-core-4-salvage-fills-the-disk-and-never-hands-back.md)
- [Handing back a kept log of large events takes a node past its `--memory`](0.6-core-6-hand-back-of-wide-events-passes-the-memory-bound.md)
- [A rebuilt node wrote an erased hash to its disk again](0.6-data-12-erased-hash-returns-from-the-leaders-memory.md)
- [While erasures kept coming, adding a shard never ended](0.6-final-1-steady-erasures-stop-a-resharding.md)
- [A node that had lost its disk was never ready while erasures kept coming](0.6-final-3-emptied-node-is-never-ready-beside-erasures.md)
- [While erasures kept coming, no erased hash left the disks](0.6-final-4-steady-erasures-starve-the-sweep.md)
- [While erasures kept coming, one shard's corrections kept the others waiting](0.6-final-5-steady-erasures-starve-the-other-shards.md)
- [Retiring a shard restarts its events' retention](0.6-growth-2-rotating-nodes-keeps-events-for-ever.md)
- [`explain --event` on an id with many large copies takes a node past its `--memory`](0.6-guards-4-explain-event-passes-the-memory-bound.md)
- [A damaged log left no room for its shard to resume](0.6-leads-11-kept-log-leaves-no-room-for-the-resume.md)
- [After an unrelated gap, a salvaged log opened none](0.6-leads-19-closed-gap-hides-a-salvaged-loss.md)
- [Last writes came back without their field if their log had lost its end](0.6-leads-20-last-writes-lose-a-field-with-the-logs-end.md)
- [An observer that restarted forgot its proof of a rollback](0.6-leads-7-observer-forgets-its-proof.md)
- [While one node was down, failed writes filled another's nearly full disk](0.6-limits-1-nearly-full-disk-is-filled.md)
- [A leader that was short of CPU kept the lead, and its healthy peers refused events](0.6-limits-6-starved-leader-gets-healthy-nodes-to-refuse.md)
- [Above 16 nodes, a cut between two zones failed many of one zone's calls](0.6-machines-1-replica-stays-aside-in-a-large-cluster.md)
- [After a plain partition, a node logged that disks had gone back](0.6-machines-3-cut-off-leader-claims-a-loss.md)
- [A retiring shard dropped loaded events that the backup had yet to read](0.6-moves-1-retiring-shard-drops-events-that-the-backup-lacks.md)
- [A retiring shard dropped a payment and passed on its capture](0.6-moves-2-retiring-shard-drops-a-winner-and-passes-its-loser.md)
- [After a pause under overload, all nodes failed `/readyz` while they served](0.6-nodes-stayed-unready-while-the-log-was-late.md)
- [A backup took a lagging replica for a cluster that had gone back](0.6-record-4-a-lagging-replica-passed-for-a-rollback.md)
- [A retiring shard dropped its undone fields, and whole events of an undone type](0.6-return-1-fewer-shards-drop-undone-fields.md)
- [An erased hash stayed in rows of an undone version](0.6-return-2-erased-hash-stays-in-undone-rows.md)
- [On a lean log, a lifetime `max` that was added later counted captures whose payments were pruned](0.6-round-2-lean-log-gives-a-new-lifetime-the-capture.md)
- [A lifetime `max` that was added later counted imported captures whose payments had expired](0.6-round-3-consumed-capture-raises-a-new-lifetime.md)
- [After shards were added, a later lifetime `max` counted captures whose payments had expired](0.6-round-7-added-shard-gives-a-new-lifetime-the-capture.md)
- [Rounds of erasures held the stream for good](0.6-rounds-of-erasures-hold-the-stream.md)
- [`explain` stated a reply that was never served, after a late erasure](0.6-tools-7-explain-states-a-reply-behind-a-late-erasure.md)
- [K1: a majority's disks go back to older copies, and their machines reboot](K1-older-disks-after-a-reboot.md)
- [A restart forgot that the counters were in doubt](K10-doubt-forgotten.md)
- [A coordinator that hadn't heard of a gap answered `ok` (K16)](K16-coordinator-missed-a-gap.md)
- [K2: a majority served from the folders that it had left behind](K2-folders-left-behind.md)
- [K20: past 16 nodes, deliveries stayed slow after an overload](K20-large-clusters-rested-after-overload.md)
- [The size of the map (K25, K26, K53)](K25-K26-K53-the-size-of-the-map.md)
- [K27: a backfill or an import with little memory didn't end](K27-offers-time-out-in-the-queue.md)
- [K3 and members-2: emptied first nodes founded a second cluster, and a standby never found its own](K3-second-cluster.md)
- [K31: a node that died during a resume left the shard down, even after `accept-risk`](K31-founder-dies-in-a-resume.md)
- [K39: replicas that one caller had filled declined every caller's writes](K39-a-flood-filled-the-replicas.md)
- [A returning node deleted the last copy of lost events](K4-last-copy-deleted.md)
- [Damage beside another fault stopped the shard](K48-K49-damage-beside-another-fault.md)
- [K51: after an accepted risk, a shard waits for a copy of its log (open)](K51-resume-waits-for-a-copy.md)
- [K6: after an accepted risk, two sides served under different features](K6-two-sides-serve.md)
- [K67 and K76: excuses that fault tests were given after failing](K67-K76-excuses-in-fault-tests.md)
- [K70: a dead caller's events made a shard refuse others' writes](K70-dead-caller-held-the-log.md)
- [K8 and K9: a wrong run or resident record stays in service](K8-K9-wrong-runs-and-resident-records.md)
- [An import was acknowledged by a replica that doesn't serve](acknowledged-by-a-replica-that-does-not-serve.md)
- [One start from another log erased the evidence against a folder](another-log-erased-the-evidence.md)
- [Attempts that only a taker had stored passed a limit](attempts-only-on-a-taker.md)
- [core-1: beside a vacant seat, a rebooted node never got its vote back](core-1-no-vote-beside-a-vacancy.md)
- [A deposed leader had every feature backfilled](deposed-leader-renewed-the-features.md)
- [An erased event returned when it was sent again without its time](erased-event-returned-without-its-time.md)
- [Folders that were left behind passed for current](folders-left-behind.md)
- [A founder whose disk hung was taken for an older disk](founder-condemned-by-its-own-term.md)
- [Nodes that were all nearly full couldn't be replaced](full-nodes-could-not-be-replaced.md)
- [A hand-back lost a field if the kept log's manifest was damaged](hand-back-lost-a-field-with-the-manifest.md)
- [A starting replica joined a shard that had retired](joining-a-retired-shard.md)
- [Events with no key were lost with a retiring shard](keyless-events-on-a-retiring-shard.md)
- [A folder that can't be listed was never made again](lead-unlistable-folder.md)
- [members-4: a node that died during a move was never replaced](members-4-move-blocks-a-rebuild.md)
- [An observer that returned on its newer disk wasn't heard](observers-a-newer-disk-was-not-heard.md)
- [An idle shard told a restarted observer late](observers-an-idle-shard-told-a-restarted-one-late.md)
- [operator-4: `explain` credits a copy that doesn't count](operator-4-explain-credits-a-resend.md)
- [reader-1: a second restart forgot that a folder was old](reader-1-older-folder-forgotten.md)
- [reader-2: a hole in the write-ahead log counted as an intact disk after a reboot](reader-2-hole-trusted-after-reboot.md)
- [A nearly full node led, and said that it was ready (reader-3, K50)](reader-3-K50-nearly-full-node.md)
- [A shard never resumed if its best log had yet to reach its state](resume-behind-a-borrowed-state.md)
- [s1-clients-3: reads of a split shard waited out their timeout](s1-clients-3-split-shard-held-reads.md)
- [s2-erase-1: a node that was paused during an erasure stored replays with the identifier](s2-erase-1-lagging-replica-stored-replay.md)
- [s2-erase-2: after a restore, a replay without a time brought an erased identifier back](s2-erase-2-replay-after-restore.md)
- [A backfill had a small node refuse live events (s3-clients-3)](s3-clients-3-backfill-fills-small-node.md)
- [s3-core-6: damaged replicas gave up their logs one after the other](s3-core-6-damaged-logs-given-up-in-turn.md)
- [s3-operator-3: after an accepted risk, backups and new features lacked events that an intact shard had](s3-operator-3-lost-home-hid-events.md)
- [With many features, a replica's answers passed its memory](s4-answers-passed-the-memory.md)
- [s4-erase-1: a replay that was recalled under an old map undid a later erasure](s4-erase-1-recall-under-an-old-map.md)
- [s4-erase-3: a moved replica that wasn't deleted kept its log through erasures](s4-erase-3-undeleted-replica-kept-the-hash.md)
- [s4-erase-7 and 8: one replica that had yet to sweep flagged the answers of a sound shard](s4-erase-7-8-one-unswept-replica-flagged-answers.md)
- [s4-history-1: a replica left or stepped aside beside a peer that took no writes](s4-history-1-left-beside-a-peer-that-takes-no-writes.md)
- [s4-history-2: `node remove` never ended while another holder's replica was closed](s4-history-2-remove-waited-for-a-closed-replica.md)
- [s4-history-4: `audit` and `recompute` hung on a damaged log that couldn't be spared](s4-history-4-recompute-hung-on-damage.md)
- [An older folder was noticed only for some of its shards](s4-seed-older-folder-noticed-for-some-shards.md)
- [An unreadable file was never remade, and a failed read cost a replica its proof](storage-2-unreadable-files.md)
- [stress-2 and K20: with several shards, a burst caused an outage that didn't end](stress-2-K20-overload-feeds-itself.md)
- [tools-3: a repeated import fed its own overload](tools-3-repeated-import-fed-itself.md)
- [trust-3: a returning node stopped a shard whose risk had been accepted](trust-3-reminder-from-an-abandoned-history.md)

## smallfile

- [Two jobs raced for the spare file of one mark](0.6-two-jobs-race-for-a-mark.md)

## source

- [A Parquet file from DuckDB loaded under other keys](0.4-pipes-1-parquet-with-wide-differences.md)
- [A link to a partition folder lost its column](0.4-pipes-11-link-loses-a-partition.md)
- [A pipe that broke in a last cell stored its stump for good](0.4-pipes-2-cut-csv-row-is-stored.md)
- [`erase --from` left two kinds of identifier](0.4-pipes-8-erase-list-skips-two-kinds-of-cell.md)
- [A cut row loaded from a packed pipe](0.4-sheets-2-cut-row-loads-from-a-packed-pipe.md)
- [Two bare quotes swallow an erase list's identifiers](0.4-sheets-3-bare-quotes-in-an-erase-list.md)
- [A link into a folder such as `run_id=7` stopped an import](0.4-spark-4-link-into-a-run-folder-stops-an-import.md)
- [A flipped bit in a Parquet page's header gave other values](0.6-fuzz-parquet-page-headers.md)
- [A quoted CSV cell lost a carriage return](csv-carriage-return.md)
- [s2-restore-1: a full `$TMPDIR` silently dropped a stretch of a pipe](s2-restore-1-full-tmpdir-dropped-rows.md)
- [A failed read of a Parquet file passed for damage](s3-parquet-read-error-passed-for-damage.md)

## transfer

- [A running import swapped fields after a rollback](0.4-again-2-running-import-swaps-fields-after-a-rollback.md)
- [Over a slow link an import cancelled its own uploads](0.4-callers-6-import-collapses-on-a-slow-link.md)
- [One silent node kept a returning region flagged for 8 s](0.4-return-6-silent-node-delays-the-look.md)

## velocity

- [B12: erasures missed the spellings that early releases stored](0.4-B12-other-spellings-of-an-email.md)
- [An erasure's preview counted an event twice](0.4-a-preview-counts-an-event-twice.md)
- [A sampled audit missed a quiet shard's keys](0.4-a-sampled-audit-missed-a-quiet-shards-keys.md)
- [`velocity dev` waited without a word](0.4-callers-10-dev-hangs-in-silence.md)
- [`data-dir: ""` meant the current folder](0.4-edges-4-empty-setting-is-not-unset.md)
- [Erase lists still took some joined files](0.4-erase-lists-took-some-joins.md)
- [Some joined erase lists passed, and some sound ones didn't](0.4-files-4-joined-erase-lists-still-pass.md)
- [Imported history saw the future in a backtest of an export](0.4-pipes-9-imported-history-sees-the-future.md)
- [`node replace` advised deleting the last copy](0.4-replace-advised-deleting-the-last-copy.md)
- [An outcome that was imported within a second arrived with its payment](0.4-replay-1-piped-outcome-arrives-with-its-payment.md)
- [`explain --at` a reply's `as_of` wasn't that reply](0.4-replay-3-explain-at-differs-from-the-reply.md)
- [Three leads about messages](0.4-replay-leads-three-messages.md)
- [Joined erase lists still passed](0.4-rows-2-joined-erase-list-leaves-no-tombstone.md)
- [rules-7: `features check` passed a file that `apply` refused](0.4-rules-7-check-passes-a-refused-file.md)
- [A backtest gave late live events no values](0.4-spark-2-backtest-blanks-late-live-events.md)
- [A backtest with a misspelt event type exited 0](0.4-tickets-2-backtest-passes-a-misspelt-type.md)
- [The rollback's hook passed if one pod was pending](0.4-tools-3-rollback-hook-passes-if-one-pod-is-pending.md)
- [Valid events were called mistakes (clients-8, members-6, clients-10)](clients-8-valid-events-called-mistakes.md)
- [core-7: a power cut just after `export -o` left the previous backup](core-7-export-undone-by-power-cut.md)
- [An erasure corrected all its keys at once](erasure-corrected-all-keys-at-once.md)
- [Imports' chunks were outside `--memory`](import-chunks-outside-the-memory-bound.md)
- [members-8: `dev` couldn't resume once a node was removed](members-8-dev-after-remove.md)
- [Tools trusted the map of the node that they asked (operator-2)](operator-2-tools-trusted-a-stale-map.md)
- [An erasure succeeded and missed its identifier (operator-6, -7)](operator-6-7-erasures-that-missed.md)
- [s1-backup-6: an erasure missed a key that an earlier release had mended](s1-backup-6-erase-missed-mended-key.md)
- [s4-last1-2: `export buckets` keeps picking a damaged log (fixed)](s4-last1-2-export-buckets-picks-a-damaged-log.md)
- [s4-last1-3: `velocity status` hid a damaged log in a whole shard](s4-last1-3-status-hid-a-damaged-log.md)
- [tools-1: a removal that was called off exited 0](tools-1-overtaken-change-exited-0.md)
- [A plain email was `ok` without the events of its other spellings](upgrades-ascii-emails-were-ok-without-other-spellings.md)

## wal

- [s4-erase-2: the write-ahead log forgot a file that the disk had refused to rename or remove](s4-erase-2-wal-forgot-a-refused-file.md)

## witness

- [core-4: with `/dev/shm` full, a node had no witness](core-4-full-shm.md)

## Without a named test

- [A rolling restart of one-core nodes flagged answers](0.4-B24-rolling-restart-on-one-core.md)
- [The consumer only logged errors that never pass](0.4-L16-lasting-errors-only-logged.md)
- [A refused dead letter stopped the whole group](0.4-O6-refused-dead-letter.md)
- [All tests at once overloaded a large machine](0.4-W1-all-tests-at-once.md)
- [A joined list erased from the wrong field](0.4-callers-1-erase-list-erases-another-field.md)
- [Retiring a shard stopped a running import](0.4-callers-2-shrink-stops-an-import.md)
- [`TRUE` in a CSV file missed a filter on `true`](0.4-callers-3-booleans-in-csv.md)
- [One record with an erased card stalled the consumer](0.4-callers-5-erased-card-stalls-the-consumer.md)
- [Admin calls kept going to the wrong node after two swapped addresses](0.4-callers-7-swapped-addresses-stick-in-admin-calls.md)
- [An open pipe stopped once its first nodes were replaced](0.4-callers-8-pipe-stops-after-nodes-are-replaced.md)
- [A node that was cut off had half of a relayed burst refused](0.4-clients-1-cut-off-node-fails-bursts.md)
- [A rolling restart had relayed events refused while a gRPC caller watched health](0.4-clients-6-rolling-restart-refuses-relayed-events.md)
- [A new certificate authority cut off running proxies](0.4-clients-7-new-authority-cuts-off-proxies.md)
- [The consumer dropped records whose time was in seconds](0.4-data-1-consumer-drops-unix-seconds.md)
- [Expired rows of an open pipe left no gap](0.4-data-10-open-pipe-notes-no-gap.md)
- [Consuming a topic again brought an erased identifier back](0.4-data-11-topic-replay-undoes-erasure.md)
- [A dated event's arrival was a guess](0.4-data-12-backtest-of-export-sees-later-outcomes.md)
- [A running import kept the features that it began with](0.4-data-13-open-pipe-ignores-new-features.md)
- [The consumer ignored SIGTERM while dead letters were unanswered](0.4-data-14-consumer-ignores-sigterm.md)
- [One run with --skip-deleted was not enough](0.4-data-15-skip-deleted-once-is-not-enough.md)
- [Rows above a header passed for titles](0.4-data-16-rows-above-header-dropped.md)
- [Piped UTF-16, or lines that end in CR, waited for the pipe's end](0.4-data-18-utf16-pipe-waits.md)
- [Deleted records of a quiet partition were skipped](0.4-data-2-deleted-records-on-a-quiet-partition.md)
- [Expired offsets hid deleted records](0.4-data-3-expired-offsets-hide-deleted-records.md)
- [One old record stalled a consumer whose nodes had all been replaced](0.4-data-4-consumer-stalls-after-nodes-are-replaced.md)
- [Dead letters of old records vanished at once](0.4-data-5-old-dead-letters-vanish.md)
- [Compaction deleted unread events unnoticed](0.4-data-6-compaction-unnoticed.md)
- [A list's last cell ran on into the next list's header](0.4-data-7-erase-list-run-on-header.md)
- [A backtest of an export took one network for another](0.4-data-8-backtest-of-export-other-network.md)
- [Three leads on `import` and `erase`](0.4-leads-of-import-and-erase.md)
- [Without a control majority, one expired row stopped a pipe](0.4-loading-5-expired-row-stalls-a-pipe-without-the-control-shard.md)
- [An erasure of nothing reported success](0.4-operator-2-erase-of-nothing-exits-0.md)
- [Four sound files that 0.4 took were refused](0.4-rows-4-sound-files-that-0.4-took.md)
- [A running import kept the features that it began with](0.4-rules-9-running-import-drops-rows.md)
- [An export during a first shrink had events twice](0.4-shards-6-export-during-a-shrink-repeats-events.md)
- [A fast clock at a resume outranked a later accepted risk](0.4-short-5-fast-clock-outranks-a-later-risk.md)
- [A test's server could lose its port](0.4-test-servers-lost-their-ports.md)
- [0.3's export of an upgraded cluster had no erasures](0.4-upgrade-1-old-export-command-drops-erasures.md)
- [Restoring a cluster's own backup left a hole without a gap](0.4-vault-1-own-restore-leaves-a-hole-without-a-gap.md)
- [A Go program with a goroutine for each request collapses past its capacity (open)](0.6-K28-a-goroutine-for-each-request.md)
- [One burst stopped all exact answers for 0.6 s (open)](0.6-K29-a-burst-stopped-all-exact-answers.md)
- [Nodes are still throttled under a CPU quota](0.6-K49-nodes-are-throttled-under-a-quota.md)
- [The libraries passed their deadline during a pause](0.6-K50-libraries-pass-their-deadline.md)
- [The p99 at the peak, and large clusters, miss their targets (open)](0.6-K70-K72-missed-targets.md)
- [The handshake's fuzz target failed as soon as it was fuzzed](0.6-T15-handshakes-fuzz-target-was-outdated.md)
- [The upgrade flagged a lifetime whose gap the windows had passed](0.6-copies-2-upgrade-makes-an-ok-lifetime-unavailable.md)
- [An export of a promoted standby of 0.6 brought its overstated `since` along](0.6-copies-4-export-of-0.6-keeps-a-promoted-standbys-since.md)
- [Leads that didn't show](0.6-leads-that-did-not-show.md)
- [With TLS, a node that was removed while paused stayed ready](0.6-record-3-removed-node-stays-ready-with-tls.md)
- [A slow restart of all nodes didn't repeat](0.6-slow-restart-did-not-repeat.md)
- [A slow round of a backup pruned a new lifetime's imported history](0.6-tools-6-backup-round-prunes-a-lifetimes-imported-history.md)
- [Two messages blamed the wrong cause](0.6-two-messages-blamed-the-wrong-cause.md)
- [A balancer's retry gave an event a second stamp, and its revisions had no effect](0.6-ways-2-balancer-retry-voids-revisions.md)
- [A corrected import changed nothing, and exited 0 (K17)](K17-corrections-without-effect.md)
- [K30 and K43 to K45: slow recovery from faults under load](K30-K43-K44-K45-faults-under-load.md)
- [Different keys shared a counter (clients-1, user-2)](clients-1-keys-merge.md)
- [Joined appends could outgrow a link's frame](lead-joined-appends-too-large.md)
- [Scenarios that passed only by the luck of their seed](lucky-scenarios.md)
- [A node that returned during an accepted resume kept the shard down for good](node-returns-during-an-accepted-resume.md)
- [A damaged Parquet footer lost rows or took gigabytes, and valid files were called damaged (operator-13, K59)](operator-13-parquet-footer.md)
- [Resent ids cost ten times what fresh ones do](resent-ids-cost.md)
- [s3-user-2: settings were dropped or outranked without a word](s3-user-2-settings-as-written.md)
- [s3-user-manual: sentences of the manual that weren't true](s3-user-manual.md)
- [A settings file was misread in silence](settings-null-and-second-document.md)
- [The stall of 41 ms was the benchmark's own build](stall-of-41-ms.md)
- [Half of the writes were unknown during a growth](unknown-writes-during-a-growth.md)
- [With a scale, 3.000 loaded as three (user-1)](user-1-scaled-thousands.md)
- [CSV cells loaded in the wrong fields (user-3, user-4)](user-3-shifted-cells.md)
- [Options changed a backup's values, or were ignored (user-5)](user-5-options-and-formats.md)
