# The design journal

Each entry records one decision: the problem, the options with their numbers, what failed, and why the choice was made.
Figures are of the code at the time of writing, and an entry that a later one supersedes says so at its top.
[The manual](../docs/architecture.md) describes today's product. [The index of bugs](bugs/README.md) lists a note for each bug, fixed or open.

Older entries use older names. A "family" is now a group, and a cluster's "life" is its incarnation.
Where an entry speaks of a tester, a reader or a review, that was a model which had not written the code.

## Read these ten first

1. [The job and the number](job-and-target.md) says what the product is for.
2. [Cover](cover.md) is why any two replicas can answer, with no leader.
3. [One id index](id-index.md) is how a retry counts once.
4. [Records](records.md) are how a key is counted and read in one touch.
5. [Runs](runs.md) are the handoff between the request path, the stream and the recompute.
6. [Recovery](recovery.md) is how a replica with an old or empty disk comes back.
7. [The loop](loop.md) is how a node uses its cores.
8. [HTTP and gRPC on the front threads](http-and-grpc.md) shows a decision well: options, figures and wrong guesses.
9. [Where the tail is](tail.md) shows how to find a stall.
10. [The simulator](simulator.md) is how all of that is tested.

## The request path

| entry | what it decided or found |
| --- | --- |
| [cover](cover.md) | A replica answers alone once a peer has listed what it held before, so nothing is merged |
| [uncovered-frames](uncovered-frames.md) | Why a frame that no peer lists keeps its answer open, and what went wrong there |
| [one-notice-for-each-sync](one-notice-for-each-sync.md) | Writes that share a sync share a notice |
| [quiet-callers](quiet-callers.md) | A client that sends one event at a time relays it through one node |
| [hedging](hedging.md) | A late or flagged call goes to a second node too |
| [full-frames](full-frames.md) | Callers gather on as few gateways as their load needs, and calls wait for company where that pays |
| [doors](doors.md) | In a large cluster, one node of a shard joins many coordinators' thin frames |
| [front-threads](front-threads.md) | One thread for every three cores reads and answers callers, in rounds |
| [cold-connections](cold-connections.md) | A connection lists its objects, so that they can be prefetched together |
| [shared-writes](shared-writes.md) | Threads that would only poll encrypt and write replies |
| [reads-among-writes](reads-among-writes.md) | A read's reply skips the line of writes' replies |
| [one-window](one-window.md) | One admission rule: a window for each token, shard and kind of call |
| [rations](rations.md) | Why calls of 4 ms failed within capacity, and how nodes ration an overload |
| [deadlines](deadlines.md) | Calls are admitted by their deadlines, and what has grown is shed first |
| [backed-up-sockets](backed-up-sockets.md) | Why a flood of HTTP calls makes them all late, and the cures that lost |
| [handshake-storms](handshake-storms.md) | TLS handshakes take turns, so that callers who hang up and dial again leave time for the others |
| [one-budget](one-budget.md) | One bound on a replica's memory, with a warning to callers before it is reached |

## Ways in

| entry | what it decided or found |
| --- | --- |
| [interfaces](interfaces.md) | HTTP, gRPC, the Go client and import share one intake, so they agree on every key |
| [http-in-rounds](http-in-rounds.md) | Why net/http costs so much for a small request, and the fast path beside it |
| [http-and-grpc](http-and-grpc.md) | HTTP/1.1, HTTP/2 and gRPC run on the front threads, in servers of our own |
| [the-way-in-at-its-floor](the-way-in-at-its-floor.md) | What a bare TLS server costs, and why a busy node flushes less often |
| [a-requests-cost](a-requests-cost.md) | Repeated heads aren't parsed again, the reflection into TLS stays, and the kernel is most of what is left |
| [ways-in-that-real-callers-use](ways-in-that-real-callers-use.md) | Early cancellations, odd authorities, callers' own certificates and gzip are served |
| [one-port-and-credentials](one-port-and-credentials.md) | A node has one port, and tells the protocols apart by their first bytes |
| [links](links.md) | Who writes to a link, and when a link is given up |
| [balancers](balancers.md) | A node drains for 5 s by default, and we ship tested files for nginx and HAProxy |
| [resends](resends.md) | A proxy sends failed events again, at a pace that its live calls set |
| [scorers-libraries](scorers-libraries.md) | Why the libraries have their own HTTP, how they hedge, and how a stamp is kept from passing for an event's time |
| [probes](probes.md) | `/routez` is for balancers, and `/readyz` for restarts |
| [caller-cpu](caller-cpu.md) | What an event costs the Go client and the generator |
| [shared-client](shared-client.md) | Callers queue their calls without a lock |
| [blocking-calls](blocking-calls.md) | A waiting goroutine makes its own reply |
| [proxy-threads](proxy-threads.md) | A proxy has a front thread for each core but one, and they share one client |
| [version-range](version-range.md) | A build speaks two cluster versions, and an operator raises the active one |
| [retiring-a-release](retiring-a-release.md) | A node opens older folders than the releases that it talks to |
| [rounded-keys](rounded-keys.md) | A JSON number with unwritten digits is no key |

## Threads and the tail

| entry | what it decided or found |
| --- | --- |
| [loop](loop.md) | One thread owns a node's protocol state, and what each of its tricks gains |
| [more-threads](more-threads.md) | Ids are checked off the loop, and a fold runs on several threads |
| [own-cores](own-cores.md) | The busiest threads get cores of their own |
| [displaced-workers](displaced-workers.md) | Other threads took the second worker's core, and now keep off it |
| [slow-syncs](slow-syncs.md) | Slow syncs wait in the shared device, and holding jobs' writes back didn't help |
| [trading-cores](trading-cores.md) | After a collection, tied threads trade cores instead of moving |
| [memory-limit](memory-limit.md) | How `--memory` sets the collector's limit |
| [rare-collections](rare-collections.md) | The heap takes the room that the tables leave, and touches it before a node is ready |
| [short-collections](short-collections.md) | Requests halt while garbage is marked on every core, and there is less to mark |
| [less-garbage](less-garbage.md) | Held rows and received entries have one owner each, so their memory is reused |
| [jobs-give-way](jobs-give-way.md) | Jobs run at nice 6, in short steps |
| [cpu-quota](cpu-quota.md) | Only busy threads poll, none does under a CPU quota, and jobs rest near it |
| [disk-scheduler](disk-scheduler.md) | Background work reaches the disk in small, paced steps |
| [tail](tail.md) | A timeline of each frame's stages found the stalls that guessing hadn't |
| [aged-tail](aged-tail.md) | The tail of an aged node was the collector's |
| [stalls-of-three-minutes](stalls-of-three-minutes.md) | Long runs stalled for the generator's collections and the host's disk, and not for the nodes |
| [even-loops](even-loops.md) | Replicas applied their entries in bursts, all at once, and now spread them |
| [collecting-in-turn](collecting-in-turn.md) | Replicas take turns by the clock to collect garbage, and a survivor puts it off |
| [dormant-links](dormant-links.md) | A client keeps its link through a node's pause |
| [burst](burst.md) | What 500,000 events a second took, change by change |
| [long-burst](long-burst.md) | Why a minute of that was worse than twelve seconds |

## Counting

| entry | what it decided or found |
| --- | --- |
| [id-index](id-index.md) | A shard checks each id once, and then counts blindly |
| [id-tiers](id-tiers.md) | Older ids lie in tiers of their own, apart from the runs |
| [records](records.md) | A key has one record for each group, in the same bytes in RAM and on disk |
| [record-speed](record-speed.md) | Cheaper edits, reads and merges of records |
| [agreeing-copies](agreeing-copies.md) | Copies of an id that agree count as one row |
| [large-tables](large-tables.md) | A cheaper sweep for expired records, and a filter of tombstones that grows |
| [marks-in-vectors](marks-in-vectors.md) | Sixteen identifiers are hashed at once, in place of a coordinator that vouches for tombstones |
| [runs](runs.md) | The stream and the recompute are one fold, which writes immutable runs |
| [recomputing-in-turn](recomputing-in-turn.md) | One replica recomputes each step, and vouches for it to the others |
| [an-events-cost](an-events-cost.md) | What an event costs a node on the deep state, and each cut in that |
| [two-of-three](two-of-three.md) | A replica may leave a third of the keys to its peers. That first made a failure slower, and is now the default |
| [base-and-laps](base-and-laps.md) | Old runs go into a base that is cut by key |
| [cold-loads](cold-loads.md) | What a load from the disk costs, and how that fell |
| [aged-cpu](aged-cpu.md) | Where an aged node's CPU goes |
| [aged-steady-state](aged-steady-state.md) | What happens after the first minute at the peak |
| [keeping-up](keeping-up.md) | Why nodes with full memory fell behind |
| [skimming](skimming.md) | A replica that is far behind catches up by the stream alone |
| [keeping-a-spare](keeping-a-spare.md) | A replica that catches up has a guaranteed share, and stores events as soon as it is needed |
| [ready-sooner](ready-sooner.md) | Where a returning node's time goes |
| [held-runs](held-runs.md) | Young runs stay in RAM, laps come later, and large merges are spread |
| [audit-speed](audit-speed.md) | An audit takes a few passes over the log, in bounded memory |
| [bad-ram](bad-ram.md) | Resident records have a parity bit, and a mismatch stops the node |

## Rules

| entry | what it decided or found |
| --- | --- |
| [filters-and-replies](filters-and-replies.md) | Ranges, statistics, `exclude_current` and `reply_to` |
| [resets](resets.md) | How a reset stays exact when it comes late |
| [revisions](revisions.md) | A higher revision replaces or withdraws an event |
| [chosen-windows](chosen-windows.md) | A call's own window is read from a clipped record, and takes its feature's status |
| [last-values](last-values.md) | `last` and `same` rest on one list of each key's newest events |
| [lifetime](lifetime.md) | The rows that an extreme rests on are logged again before they expire |
| [derived-fields](derived-fields.md) | Prefixes and domains are derived on intake, and what `any` withdraws |
| [analyst-commands](analyst-commands.md) | Why the features' version is a checksum, when a hash can't be erased, and how an event's fields are found |
| [kinds-speed](kinds-speed.md) | What each kind of feature costs on a cluster |
| [changing-features](changing-features.md) | When a new counter is whole, and why old writers are refused |
| [regrouping](regrouping.md) | Features that are added one at a time come to share a record |
| [placing-and-splitting-groups](placing-and-splitting-groups.md) | `place_by`, short windows in groups of their own, and the one regrouping that serves both |

## Storage

| entry | what it decided or found |
| --- | --- |
| [write-ahead-log](write-ahead-log.md) | How the one sync that every answer waits for is kept short |
| [shard-log](shard-log.md) | The layout of a shard's log |
| [segments](segments.md) | The log is packed into columns, in blocks of 64 KiB |
| [writing-once](writing-once.md) | A busy log is appended in columns and never copied, and the write-ahead log's rows are shorter |
| [pruning](pruning.md) | A shard keeps a row only while one of its features needs it |
| [retention](retention.md) | Why the log keeps twice the window, how a lean log keeps less, and a shorter id memory |
| [small-files](small-files.md) | Three rules for small files on a bad disk |
| [rebuilding-by-copy](rebuilding-by-copy.md) | An emptied replica copies a peer's files instead of counting again |

## Faults

| entry | what it decided or found |
| --- | --- |
| [recovery](recovery.md) | A replica that can't prove its disk takes its seat as a stranger |
| [disk-trust](disk-trust.md) | The witness holds the one verdict on a disk |
| [lost-disks](lost-disks.md) | Which disks a resume may trust |
| [promises-in-a-resume](promises-in-a-resume.md) | Each resume leaves evidence on the other disks before anything is served |
| [restarted-majority](restarted-majority.md) | Why two killed nodes of three don't resume by themselves |
| [observers](observers.md) | Nodes outside a shard remember how far its logs went |
| [late-observers](late-observers.md) | What an observer that answers after the resume can still prove |
| [waiting-for-observers](waiting-for-observers.md) | After reboots, a resume waits for an observer with no time limit |
| [short-resumes](short-resumes.md) | A resume from older copies is handled as an accepted risk |
| [two-histories](two-histories.md) | A shard lists its resumes by random names, so two histories can be told apart |
| [epochs](epochs.md) | The map lists the control shard's resumes, and a forked map is refused instead of merged |
| [salvage](salvage.md) | How the events of a stopped side come back |
| [map-editions](map-editions.md) | How a client tells apart two maps of one version |
| [founding](founding.md) | Only `velocity init` says that a cluster is new |
| [second-init](second-init.md) | `init` leaves a note, so that a second one needs `--again` |
| [clock-steps](clock-steps.md) | Each call is compared with the agreed time |
| [what-belongs](what-belongs.md) | Whole and valid files in the wrong place are refused |
| [what-no-node-can-tell](what-no-node-can-tell.md) | An attempt to break three arguments that a fault can't be noticed |
| [assumptions](assumptions.md) | An attempt to break each stated assumption |
| [accepted-risks](accepted-risks.md) | What an accepted risk does to version numbers and finished work |
| [flagging-a-loss](flagging-a-loss.md) | Values that may lack lost events are flagged |
| [what-an-accepted-risk-undoes](what-an-accepted-risk-undoes.md) | Who can still know of an erasure or a change that was lost |
| [giving-up-a-log](giving-up-a-log.md) | A log is deleted only once its events are known to be on a majority |
| [comparing-replicas](comparing-replicas.md) | Replicas compare digests, to find a wrong figure without an audit |
| [node-death](node-death.md) | What a node's death and return cost the other two |
| [faults-at-the-peak](faults-at-the-peak.md) | Each fault, timed at 165,000 events a second |
| [returning](returning.md) | Why a returning node slowed the healthy ones |
| [staying-behind](staying-behind.md) | Why a starved replica never caught up |

## Growth

| entry | what it decided or found |
| --- | --- |
| [placement](placement.md) | How seats are spread over nodes and zones |
| [handover](handover.md) | A seat moves without a moment in which one failure stops the shard |
| [resharding](resharding.md) | A range of keys moves as a backfill |
| [expiring-by-arrival](expiring-by-arrival.md) | Moved and backfilled rows are pruned as their events outlive the retention |
| [logging-once](logging-once.md) | A shard logs only the offered rows that it lacks, and a backup adds only the events that it lacks |
| [returning-keys](returning-keys.md) | A retiring shard sends a key's former shard only the rows that it lacks |
| [scaling](scaling.md) | What 3 to 300 separate machines served |

## Imports, backups and regions

| entry | what it decided or found |
| --- | --- |
| [import-export](import-export.md) | The command parses and hashes, so nodes get only binary rows |
| [import-speed](import-speed.md) | How imported rows reach their shards |
| [bulk-speed](bulk-speed.md) | Imports and backfills, beside requests |
| [reading-values](reading-values.md) | A file's values are read by their types, and what could mean two things is refused |
| [joined-files](joined-files.md) | Why nothing looks for a header inside a cell |
| [gaps](gaps.md) | A cluster knows what history it lacks, and flags those windows |
| [backups](backups.md) | A backup adds each shard's new rows, as they are encoded |
| [whole-backups](whole-backups.md) | A backup has the exact definitions, and says what it lacks |
| [standby](standby.md) | A standby is only a restore, and regions never talk |
| [returning-region](returning-region.md) | A region that was wholly down looks for a promotion before it says `ok` |
| [regions-on-snapshots](regions-on-snapshots.md) | What a lost region that returns on snapshots can regain |
| [breaks](breaks.md) | A resume that nothing vouches for is written down, and only an operator closes its gap |
| [lease](lease.md) | A lease keeps a region that is cut off from serving |
| [circling-events](circling-events.md) | A backup brings a restored event only once |
| [kafka](kafka.md) | When the consumer commits its offsets |
| [kafka-offsets](kafka-offsets.md) | A group accounts for every offset from 0 on |
| [backtest](backtest.md) | How past replies are worked out without a cluster |

## Operators and erasure

| entry | what it decided or found |
| --- | --- |
| [explaining](explaining.md) | `explain` recounts from the log |
| [stating-a-reply](stating-a-reply.md) | When `explain --at` may say what a reply had |
| [status-page](status-page.md) | What the status page measures, and what it may claim |
| [busiest-keys](busiest-keys.md) | How `top` finds keys without taxing every event |
| [erasure](erasure.md) | What an erasure removes, and what other keys keep |
| [erasing-by-key](erasing-by-key.md) | An erasure corrects the keys that it changes, and counts no log again |
| [tombstones](tombstones.md) | Tombstones are a sequence of their own, outside the map |
| [what-an-erasure-covers](what-an-erasure-covers.md) | One rule for which copies of an event an erasure covers |
| [what-erasure-and-keys-still-lack](what-erasure-and-keys-still-lack.md) | Five open cases, and why each stayed |

## Checks

| entry | what it decided or found |
| --- | --- |
| [simulator](simulator.md) | Whole nodes run under a seeded clock, network and disk |
| [planted-flaws](planted-flaws.md) | CI plants flaws, to show that the scenarios still catch them |
| [seeded-regions](seeded-regions.md) | A random test of two regions, and how its failures are cut down |
| [fault-test](fault-test.md) | A record of real requests is checked against bounds |
| [power-cuts-and-changes](power-cuts-and-changes.md) | How real processes lose their unsynced writes in a test |
| [separate-machines](separate-machines.md) | Faults on machines whose power can be cut |
| [testing-real-releases](testing-real-releases.md) | Tests build each release from the history |
| [load-checker](load-checker.md) | How the generator judges a million answers a second |
| [many-callers-load](many-callers-load.md) | One schedule drives a thousand callers |
| [callers-process](callers-process.md) | A thousand Go clients run in child processes |
| [aged-state](aged-state.md) | How a cluster that is 70 days old is made in minutes |
| [deep-state](deep-state.md) | A benchmark node that holds a fifth of the customer's keys |
| [independent-check](independent-check.md) | Five checks by a model that wrote none of the code |
| [checking-0.4](checking-0.4.md) | The records and seeds that checked 0.4 |
| [second-readings](second-readings.md) | What a second reader found in changed tests, and in the riskiest changes |
| [checking-0.6](checking-0.6.md) | The records of requests that checked 0.6, and what they found |
| [the-manual-against-the-code](the-manual-against-the-code.md) | Where the manual of 0.2 promised less than was required |
| [where-the-documents-disagreed](where-the-documents-disagreed.md) | The same for 0.4, and the rule that a promise stands whole |

## The code

| entry | what it decided or found |
| --- | --- |
| [splitting-the-replica](splitting-the-replica.md) | One package for each of a replica's jobs |
| [splitting-by-data](splitting-by-data.md) | The node and the definitions are split into parts that own their data |
| [replica-stages](replica-stages.md) | A replica has six named stages |
| [jobs-call-back](jobs-call-back.md) | A job always calls back, and a node's long job is a lease |
| [one-client](one-client.md) | One client for operators, and one typed way to change the map |
| [invariants](invariants.md) | Invariants are checked in every test, and the limits on clocks stand in one file |
| [upkeep](upkeep.md) | Equal traces of the simulator show that tidying changed nothing |

## Figures of each release

| entry | what it decided or found |
| --- | --- |
| [job-and-target](job-and-target.md) | The job, the customer and the number |
| [second-engine-speed](second-engine-speed.md) | The first runs of today's engine |
| [figures-of-0.3](figures-of-0.3.md) | The figures of 0.2 and 0.3 |
| [timing-0.4](timing-0.4.md) | Every run behind the figures of 0.4 |
| [timing-0.6](timing-0.6.md) | Every run of 0.6 on a quiet machine so far, the starved ones too |
| [where-the-time-goes](where-the-time-goes.md) | The main job against its limit, before and after the work on speed for 0.7, and what stands in the way |
| [past-capacity-on-many-machines](past-capacity-on-many-machines.md) | Power losses and lost zones on 18 overloaded machines, and what 102 served |
| [time-at-full-size](time-at-full-size.md) | The same with 300 million cards on 18 machines, and a backlog that lasted |
| [cost-of-the-fixes](cost-of-the-fixes.md) | What the fixes to 0.2 cost |
| [cost-of-the-fixes-to-0.4](cost-of-the-fixes-to-0.4.md) | What the fixes to 0.4 cost |

## The first engine, which is gone

| entry | what it decided or found |
| --- | --- |
| [request-path](request-path.md) | Any two of three replicas answer, by merging their lists of events |
| [hot-keys](hot-keys.md) | A hot key under that merge |
| [strict](strict.md) | `strict` takes two rounds, and doesn't wait for Raft |
| [corrections](corrections.md) | A hot key across recomputes |
| [applying](applying.md) | What ordering and applying cost |
| [frame-size](frame-size.md) | How many calls share a frame |
| [pacing](pacing.md) | Why more nodes served no more |
| [overload](overload.md) | Callers' windows add up |
| [handoff](handoff.md) | The three paths divide the log by position |
| [view-storage](view-storage.md) | How its views stored a key |
| [large-keys](large-keys.md) | Keeping a large key's ids out of RAM |
| [cold-store](cold-store.md) | Hashed segments instead of Pebble |
| [cold-look-ups](cold-look-ups.md) | Making a cold look-up cheap |
| [sizing](sizing.md) | Keeping to the memory bound |
| [speed](speed.md) | Chasing the number |
| [latency](latency.md) | Where the milliseconds went |
| [sustaining-the-peak](sustaining-the-peak.md) | Why a minute was worse than twelve seconds |
| [counting-speed](counting-speed.md) | Making a key cheaper |
| [recompute-speed](recompute-speed.md) | Making the recompute cheaper |
| [background-jobs](background-jobs.md) | Go has no priorities, so how jobs gave way |
| [first-engine-performance](first-engine-performance.md) | Its page on performance |
| [first-engine-sizing](first-engine-sizing.md) | Its page on sizing |
| [first-engine-scaling](first-engine-scaling.md) | Its page on scaling |

## The fixes to release 0.6

| entry | what it decided or found |
| --- | --- |
| [proving-since](proving-since.md) | How a backup proves a lifetime's `since`, which gaps flag it, and what the upgrade corrects |
| [late-copies-in-lifetimes](late-copies-in-lifetimes.md) | What an old copy of an event does to a lifetime |
| [orphans](orphans.md) | Why a lifetime that is added later ignores some revisions, in every copy |
| [revisions-before-times](revisions-before-times.md) | A revision's number decides an event's value, and its earliest copy the time |
| [erasures-in-rounds](erasures-in-rounds.md) | Replicas search for every erasure before it takes effect, and index their latest entries |
| [consumer-losses](consumer-losses.md) | How a consumer accounts for every record |
| [judging-stamps](judging-stamps.md) | Nodes judge a stamp by its age, and clients no longer guess |
| [pacing-resends](pacing-resends.md) | Resends slow down at signs of load, but never so far that they expire |
| [libraries-connections-and-threads](libraries-connections-and-threads.md) | When the libraries dial one at a time, and how Python's client does without a lock |
| [earlier-programs](earlier-programs.md) | One check refuses an earlier release's commands, and 0.5 is retired |
| [assumptions-again](assumptions-again.md) | Each limit was read once more, and two gave way in part |
| [cost-of-the-fixes-to-0.6](cost-of-the-fixes-to-0.6.md) | The request path, timed in turn with 0.6 |
| [slow-leaders](slow-leaders.md) | A slow leader passes the lead on, and a late log is written in haste |
| [trickled-refusals](trickled-refusals.md) | How a node slows down HTTP callers that it can't keep up with, and what lost |
| [memory-as-a-bound](memory-as-a-bound.md) | What a node takes under a real limit on memory, and what still passes it |
| [loosened-tests](loosened-tests.md) | What became of each test that 0.6 had loosened, and the fuzz targets |
| [where-the-documents-disagreed-0.6](where-the-documents-disagreed-0.6.md) | The 31 places where the brief, the contract and the manual of 0.6 disagreed, and what became of each |
| [a-shorter-manual](a-shorter-manual.md) | What left the manual of 0.7, by which rules, and where its pages disagreed |
| [every-script-again](every-script-again.md) | Which finds' scripts still fail on 0.7, and why |
| [the-last-checks-of-0.7](the-last-checks-of-0.7.md) | What was checked before the release, and what was missed |
| [second-readings-0.7](second-readings-0.7.md) | What a second reader found in the tests that 0.7 changed |
