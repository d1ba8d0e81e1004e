# Checking 0.4

## The first part

**Problem.** Relayed calls, id tiers, the base, segments and resharding came together. Each had passed its own tests and some seeds.

**Records of real processes.** A recorder with a model of its own sent calls through every interface, under faults, reshardings, erasures, imports and restores.

| commit | runs | values checked | faults | found |
| --- | --- | --- | --- | --- |
| seven, up to 83ec6563 | 18 | 29.8 million | 553, with other operations | calls that hung as a node started |
| a2d2b2cc | 7 | 11.1 million | 176 | events with no key were lost while a shard retired |
| 1a60b7dc | 9 | 13.9 million | 137 | nothing lost or wrong |

The simulator missed that loss, since its random traffic has no event without a key.

**Seeds.** Batches of 120 for each of 28 kinds, from 91000000, on c5f04421 and 8b137698. Two failed, because [shards retire too slowly](resharding.md). None ran on 1a60b7dc.

**Seen, and not yet traced or fixed.**

- While three shards went to one, about 60% of writes were `unknown` or `refused` for 75 s. In another run, 43% were refused during an erasure. The machine was busy both times.
- If two of three folders are emptied about 0.15 s into `init`, the founding never ends.
- A header with semicolons that runs on from a row with commas passes for part of that row, if the rows below it have commas too. This was [fixed later](bugs/s4-bulk2-header-taken-for-a-bad-row.md).
- Several runs stalled for 70 to 340 ms with no steal. The shared disk is a suspect.

**A timing that failed.** The plan was three runs in turn with 0.3's engine, of 12 s for each case. The new build had two more cases, and ran into a limit of 260 s each time, so it gave no figure. These are the old engine's:

| case | `ok` | p99 in ms | µs for an event, with the backlog paid |
| --- | --- | --- | --- |
| one Go client, with reads | all | 1.87, 1.85, 1.81 | 17.0, 17.3, 17.3 |
| HTTP on 1,000 connections | all | 21, 20 (starved), 24 | 33, 34, 33 |
| memory full | 97.9%, 96.3% (starved), 98.0% | | 28, 30, 29 |

## The second part

**Problem.** Resets, regrouping, erasure by key, rebuilding by copy, the standby, homes, skimming and a new admission rule all came within two hours.

**Method.** The recorder runs each node in a network namespace. It calls through HTTP, batches, gRPC, both paths of the Go client and the proxy, and bounds every `ok` and `stale` value by its own record.
At rest it compares the exported log with the record, and its own recount with reads. Smaller runs also compare the closed buckets, and audit in full.
Three quarters or so of the values of a run without overload have only one possible answer. With all disks rolled back it reports lost events and low counts, as it must.
Two older recorders add TLS, streams, pipelining, random features and short windows. The cores were shared and very busy, so none of this is a timing.

| promise | what was done to it |
| --- | --- |
| Acknowledged events last, refused ones never count, and unknown ones are whole | Kills, reboots, pauses, cuts of each kind, lost packets, and emptied, older or moved folders, up to three at once |
| One faulty node flags nothing for other callers | The same, one at a time |
| An id counts once, and `duplicate` and the limits on simultaneous attempts hold | Racing retries, differing copies and bursts |
| Resets, and features that are added one by one | They are in the model, and are applied and dropped under load |
| An erasure takes its identifier and nothing else, from every file | Cards, devices and accounts in use, alone and in lists of up to 100,000, with replays. For the lone ones and short lists, a search of all files finds the hash before, and must not after `--wait` |
| No raw identifier in files, logs, metrics or `top` | Keys carry a marker, which is searched for |
| A copy of a peer's files is whole | Faults on either side while 200 MB go over a slowed link, to an emptied node or a new seat. Flipped bytes in old log files |
| A standby's age is true, and a switch loses nothing | Both regions get calls throughout, and are checked as one cluster, through switches, forced promotions and going back |
| Folders that were left behind make no majority | Two nodes go on from copies and return, while the third is down or cut from one |
| Growing and shrinking change no answer | Three to six nodes, and one to four shards |
| Upgrades keep the counts | Clusters of 0.1, 0.2 and 0.3, killed under load, with a node killed again as it recounts |
| `init`, `--folders-never-copied`, piped amounts, and an import across `accept-risk` | Small scripts of their own |

| commit | runs | writes acknowledged | values checked | faults and operations |
| --- | --- | --- | --- | --- |
| 9e0f7a07 | 11 | 0.87 million | 10.2 million | 196 |
| 33646d06 | 11 | 0.89 million | 10.1 million | 210 |
| a9fda831 | 14 | 1.18 million | 12.4 million | 262 |
| 0954131d | 16 | 1.41 million | 15.7 million | 267 |
| 1d4964fc, stopped half way | 6 | 0.16 million | 3.7 million | 43 |
| single runs in between | 22 | 2.04 million | 23.1 million | 305 |
| **ef709a26, the last** | 14 | 0.25 million | 6.9 million | 135 |

Most of those writes are imported history. No run lost an event or gave a low value.

**The last commit was checked only in part.** The host gave a third to two thirds of its time to others. In the worst of that, all four runs at the usual load took over 80 s to be ready after their faults.
One of them took over two minutes, and its `erase --wait` timed out. A list of 100,000 erasures failed three times in three, for lack of a control majority, so those runs are void; one of 3,000 passed.
Later, with a third stolen, the last commit and 0954131d both recovered within 8 s, side by side. That is one pair.
Its other runs had a lighter load. TLS and streams last ran on 1d4964fc. Small memory, floods, moved seats and most of the small scripts last ran on 0954131d.

**Found.**

| what | how it showed | fate |
| --- | --- | --- |
| A reply counted its id twice, if that was sent dated both after an erasure and before it | One reply in a run that erased 100,000 cards in use. Two calls then showed it every time | [Fixed](bugs/erased-copy-beside-a-later-one.md): that reply is flagged |
| After one stall, the new windows refused 15% of a light load for as long as it lasted | A run kept refusing 30 s after its last fault. A calm run and a plain outage didn't repeat it: it also takes uneven syncs, and a trickle of calls with short timeouts | Fixed. The refusals now end 0.3 s after the stall |
| An erasure after a forced promotion doesn't stop an undated replay of the lost region's last events | An erased account read 1 for good | It stays, with a test, and the manual says to repeat such erasures. The recorder no longer sends that replay |
| A long list flagged unrelated `distinct` features for 19 s, with no restart | One of the runs without faults | The manual now says so |
| A backfill with two short faults left both shards without a majority for 30 s, and failing in waves for 100 s | Once, on starved cores. The same change took 6 s without faults, and 19 s with them | Some of a backfill's look-ups were cut since. Starved nodes of 64 MiB still failed most writes for a minute in a later backfill, which is not traced |

**Changed tests.** The changes that remove lines from tests or from the simulator's checks were read. Three changes were weaker:

- Two known bugs of restores were deleted with their tests, though both still showed. They are back.
- A bound on the calls to a slow shard rose to the whole window, so the test passed with timeouts ignored. It is tight again.
- Arrivals of events on several shards need now only lie within their sending. That is a known issue, with a test.

The test that a caller keeps up when a flush outlasts the gap went with its mechanism, and nothing replaces it.

**Wrong guesses.** Every event seemed lost after a long erasure, but the recorder's line buffer was too short for the export's note. A killed restore seemed to close its gap wrongly, but the script's `--complete` was false.
A hash seemed to outlast `--wait`, but the regions had switched, so the search was of the other one. `--wait` covers only its own cluster.
The first standby run drew no forced promotion in 21 faults, so the kinds are now dealt like cards.

**Not covered.** Real power cuts, since a reboot here only deletes the witness. Wrong clocks, full or hung disks, five seats, S3, Kafka, calendar windows, `min`, `avg` and `stddev`.
State older than minutes, so neither expiry nor old tiers. Rates over about 10,000 calls a second. Random seeds of the simulator.

## Suspected from reading the code

All three suspicions were right. Each test failed before its fix.

| suspicion | test | fix |
| --- | --- | --- |
| A risk that was accepted under 0.1 or 0.2 leaves `RenewedIn` at zero, so a regrouping can replace a family that counts events whose homes are lost | `feature.AFeatureKeepsItsFamilyWhileItMayCountEventsOfAnEarlyRelease` shows the replacement. The loss itself wasn't staged | No understudy takes over while its window and id memory reach before the upgrade. Raising `RenewedIn` would have kept every later guest whole |
| A mend takes a scrubbed entry before it has heard of the tombstone | `sim.AMendTakesNoEntryThatWasScrubbedForATombstoneItHasYetToHearOf`, with five seats: a `distinct` count read `ok` 2 in place of 1 | The giver names every tombstone that it knows of. The mender must also have been level with a majority since it fetched, and have heard of no other |
| One unlogged write keeps a whole catch-up in the id index, which drops batches only in order | `counters.AnUnloggedWriteKeepsNoLaterRowsInTheIDIndex` | The write goes to the back of the index, as if it had been sent again. Restarting the index would have had to wait until no look-up was open |

## Rereading the warnings

The pages on faults, security, backups, Kafka, erasing and importing were read for a caveat that hides a wrong result, a loss or a leak under default settings. The others were searched for words of warning.

| found | fate |
| --- | --- |
| A command without `--ca`, or a Go client without `TLS`, sent its token in the clear, and only then failed | Fixed: no token is sent, since a plain node asks for none. `velocity.ACallerThatForgetsTLSKeepsItsTokenToItself` failed before |
| A consumer that set every record aside had no lag, and no alert of its own | Fixed by an alert, whose test failed before |
| `--sasl PLAIN` without TLS sends the password in the clear | Left, since that is what the operator asked of Kafka |
| `explain` shows a value that a read would call `stale` without saying so | Left at first, since it lists exactly the events that it counts. But on a standby or after a forced promotion, that passed a low count for the whole. It now has a status, a reason and an age |

## The third part

**Problem.** Shrinking, imports, backfills, pruning, hedging, catching up and the standby's gaps all changed within two hours.

**Method.** The second part's recorder, with more faults: rolling restarts, shard counts that go down and up in turn, and damage around an erasure, also with five seats.
It sends undated replays after a forced promotion again. They were refused (`erasing`) at first and stored later, and no identifier came back. The cores were busy, so nothing here is a timing.

| commit | runs | writes acknowledged | values checked | faults and operations |
| --- | --- | --- | --- | --- |
| six, from 5bae0112 to 005140eb | 38 | 2.61 million | 18.8 million | 570 |
| **af3fe36d, the last** | 10 | 0.47 million | 4.7 million | 175 |

Most of the writes are imported history. No run lost an event or gave a wrong value. Killed clusters of 0.1, 0.2 and 0.3 kept their counts on the last commit.
That commit had no run with a planned switch, joining nodes, small memory, a list of 40,000 erasures, folders that were left behind, or TLS. Earlier ones did.

**Scripts for single changes.** All passed. The first three fail on ef709a26, as they must.

| change | what was done | last on |
| --- | --- | --- |
| Translated hosts of 0.1 | Reads after a direct upgrade, one through every release, a backfill, a resharding, imports and a promotion | af3fe36d |
| No token without TLS | 22 commands through a relay that keeps every byte | af3fe36d |
| Regrouping after a risk accepted on 0.2 or 0.3 | One shard of two lost its events. Then came the upgrade, two backfills and two reshardings | 5bae0112 |
| Mending beside an erasure | Two or three logs damaged in different entries. With an erasure due, the logs that were looked at were rebuilt whole, so the race itself wasn't reached | af3fe36d |
| A standby's gaps | `accept-loss`, a later gap, and `import --complete` while both commands were killed | af3fe36d |
| Pruned and slim guests | After a resharding, 11 minutes of waiting, and kills, segments went from 3.1 to 2.4 MB. Then a recount, erasures, a backfill, a copy and reshardings | 77370b61 |

**Also seen.** While one shard became four, with no fault in force, about half the writes were `unknown` for 10 s, on 5bae0112. [The whole machine had stalled](bugs/unknown-writes-during-a-growth.md).
`audit --sample 200` took 76 s on 51,000 events, as slowly as before.

**Changed tests.** Every change since before b6835af0 that removes lines from a test or from CI's script was read. CI runs the same steps. These tests ask less or something else:

| test | verdict |
| --- | --- |
| `top`'s passed over any failure | It is strict again |
| `rollout.AGiverIsLevelOnceLittleIsLeftOrItCannotGain` | Looser: twice the rate within 3 minutes, where it was six times within 65 s. The early stop that it held was taken out |
| `sim.AnArrivalOnAShardThatIsAboutToRetireIsKept` | It still fails without its fix, but no longer bounds the stamps |
| The skimming test asks `Skimming` | That is what keeps requests away. It no longer holds that bulk rows wait too |
| A damaged filter is reported on reading it | Later than on opening, since filters are now read later. It also checks more keys |

A stalled export's test got more events, and is as strict. With the former number it fails on the new reader and passes on the old one.

**Wrong guesses.** An idle log's time stands still, so the first run for pruning pruned nothing. Two runs for mending damaged no file, since they waited for segments.
A standby seemed not to follow `accept-loss`, but the script's read named a field that wasn't declared yet.

**Not covered.** A restore that is interrupted after it left out old events. Real power cuts, wrong clocks, slow or full disks, S3, Kafka, state older than 15 minutes, and the simulator's seeds.
Rates stayed under about 10,000 calls a second, and nothing shows that a replica's budget was reached.

## Earlier releases and today's formats

| check, on f3a5c400 | result |
| --- | --- |
| A cluster of each of 0.1, 0.2 and 0.3 was killed under load, started on 0.4, and given two more faults | About 140,000 values each, none wrong |
| Their documented `curl` calls, feature files, Go examples and 20 command lines ran against 0.4 | All passed. Every flag in their help still exists. Examples that need other machines, Helm or `grpcurl` weren't run |
| The table of formats against the code, and against 0.3's | It gave the import's checkpoint as 8, which is 9, and had no row for the stored map. Each format that 0.3 can't read has another number |

The fixtures of 0.4's data folders come from production nodes on simulated time. A real binary's would expire with the calendar, and it makes segments only from much more data.
It does write the backup, exports, witness and identity, and the test loads those into a cluster whose clock is set back. No fixture has a `lost` record or a pruned segment.

## The fourth part

**Problem.** Five fixes and many changes for speed came within two hours, and no recorded check had gone over 10,000 calls a second.

**Method.** The third part's recorder, made strict: a value may not take a copy that is later than one which is surely there. On 26fbf89a it now finds 48 wrong replies in 12 s, as it must.
It gained `min`, extremes and `distinct` with `exclude_current`, windows of 7,200 buckets, and Kafka, where a committed offset counts as the acknowledgement.
Up to five clusters shared eight cores, so nothing here is a timing.

| commit | runs | writes acknowledged | values checked | faults and operations |
| --- | --- | --- | --- | --- |
| four, from 8a825971 to 1426e0b6 | 17 | 10.3 million | 46.0 million | 250 |
| **9f308545, the last fix** | 41 | 6.3 million | 45.2 million | 575 |

No run lost an event or gave a wrong value. Seven in ten of the values had only one possible answer. Killed clusters of 0.1, 0.2 and 0.3 kept their counts on the last commit.
A cluster of 17 nodes passed too, as did the two older recorders. Seven of the last commit's runs had a build that counts how often some paths are taken.

**High rates.** These runs keep every write, but check only a fifth of the plain replies, and fewer on hot keys. All were overloaded for part or all of the time.

| commit | features, memory | calls a second | for | acknowledged | also |
| --- | --- | --- | --- | --- | --- |
| 609da924 | 10, 256 MiB | 50,000 | 280 s | 7.7 of 14.1 million | 8 to 11 million evictions on each node |
| 9f308545 | 10, 128 MiB | 50,000 | 65 s | 2.2 of 3.3 million | 3 to 8 laps since each node's last start |
| 9f308545 | 31, 512 MiB | 50,000 | 30 s | 0.4 of 1.5 million | pauses of 8 s |

**Single changes.** Each was read, and then tried. None broke.

| change | what was done | how often its path was taken |
| --- | --- | --- |
| [Evidence of former logs](bugs/another-log-erased-the-evidence.md) | Two older folders, after a start from an empty one, a copy, or both. 2c515832 read `ok` 3 of 5 each time, and now the shard waits. Also 12 rounds of folders that were left behind | |
| An intact folder after such a start | It serves beside a wiped one if its machine has rebooted. If not, the shard waits, as before the fix | |
| A taker's values | The giver's majority was paused in the step `switched` | over 1,000 values |
| A deposed leader, and a retired shard | A node was cut off or down through a whole resharding, eight times | not counted. The race at a start needs a slow disk |
| A returning peer | It was away for 6 to 11 s, and then another failed | left out over 60 times. No notice or push was seen to be ignored |
| Members from the newest run | Few keys, undone copies, erasures and laps | over 2,000 times |
| Overlapping passes of a standby | Kills, pauses, lost packets and erasures | only 2 to 7 times in a process |
| A new shard's skimming | 500,000 events, with calls that return at any moment | about once on a node |
| Replies that other threads write | 400 callers with and without TLS, who pipeline, read slowly, close half or vanish. A build of 58037754 with the race detector was quiet | over 30,000 times in a run |

**Seen, and left.**

- Under lasting overload, `erase --wait` had not returned after 4 minutes, and after 2 the hash was still on one node. Two runs on starved cores passed 2 minutes too.
- Beside faults and a consumer's replays, reshardings of about 100,000 events took 90, 135 and 317 s. One profile had a third of its time in look-ups of ids. Another took over 170 s after faults and imports.
  Calm ones took 21 and 10 s, and as long on 26fbf89a, side by side.
- Copies of an id with different members leave a trace that is dated an id memory ahead. While an older run has one, hardly any member is read from the newest run alone: under 8 of over 1,000. That costs only time.
- `audit --sample 200` didn't end within 2 minutes on 8 million events.

**Changed tests.** Every change since 26fbf89a that removes lines from a test was read. CI's script is unchanged.

| test | verdict |
| --- | --- |
| The reads of a store with little memory | Looser: the former bound fails, with 20,161 reads after 5,791. But 26fbf89a passed only by where it looked, since it reaches 22,821. The strict bound is back, as a known bug's test |
| The counters' oracle | Stricter about the earliest copy. It allows the next one where the log may have let that go, as the manual says |
| The fault test's bounds and workload | Stricter. The simulator skips limits only for a new kind of attempt, which is before every window |
| The import's pace | Its bound on the queue went with that mechanism, and its first rate is lower |
| A stored file's reads, and the pacer's rest | Steps may be twice as large, and a slow read needs no rest. Both follow their designs |
| The lap scenario, the forgotten frame's scenario, the examiner's second audit, and three refitted flaws | They assert the same |

**Wrong guesses.** The strict model raised five kinds of false alarm. It didn't exclude an id whose new copy lacks the amount. It took a refused copy for one that is there.
It counted a replay that had lost its member to an erasure. It held the replies of 0.1 and 0.2 to today's rule. And an older recorder still wanted the later copy.
The recorder itself crashed once, on a batch that a node turned away whole as `overloaded` after a pause. That run is void. A repeat showed that such a batch stores nothing.

**Not covered.** Real power cuts, wrong clocks, slow or full disks, S3, a real broker, calendar windows, `avg` and `stddev`, and state older than ten minutes.
High rates ran on one shard, with no standby.
