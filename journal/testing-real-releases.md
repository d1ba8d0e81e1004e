# Testing against the real releases

**Problem.** CI opened simulated folders of each release, and rolled a real 0.4 by graceful stops. Real clusters of 0.1 to 0.3, their exports and the earlier manuals' examples were [checked only once](checking-0.4.md#earlier-releases-and-todays-formats).

**Choice.** The tests build each release from the checkout's history, and are skipped without it. Folders of real processes can't be kept instead, since their events would expire.

| test | what it does |
| --- | --- |
| `compat.EachReleaseThatIsKilledUnderLoadUpgradesAndItsBackupsRestore` | Eight cards each pay in turn, so every `ok` value has one right answer. Each release erases and exports, and 0.4 backs up. Those load into a new cluster. 0.4 is killed and upgraded one node at a time, and back. Then all nodes are killed under load and upgraded, and killed again after `upgrade finish` |
| `compat.EarlierManualsCommandsRun` | Runs the manuals' `curl` and `velocity` lines. Those that name other machines or run for long are only parsed |
| `compat.EarlierManualsFeatureFilesAreAccepted`, `compat.EarlierManualsGoExamplesRun` | The same for feature files and the Go client |

All passed with no change to the product. The scorers are those of 0.4, and the TypeScript example that of every release, and CI runs them. The example with `grpcurl` isn't run.

## Two bugs that remain beside 0.4

`growth.KnownBugAProxyOfTheLastReleaseSwapsValuesAfterARollback` gets the maximum as `min`.

`growth.KnownBugANodeOfTheLastReleaseExplainsTheReplayOfAnExpiredEvent` needs two weeks of history. A build of 0.4 whose clock is set back writes that, and the unchanged build answers, through a node of this release. Once it is upgraded too, the explanation is refused.
We first set back only the host's clock, and saw a count of 2 that looked like a new bug: events are stamped from another. Then nothing expired, since a log's file is dated by a later entry.

## The check before 0.6

All of `compat` passed on b9218559. So clusters of 0.1 to 0.5 that are killed under load upgrade with the same counts, 0.5 rolls forward and back, and each release's exports and backups load.
We ran the rest by hand, on ce9c4275 or 2efa4d1a. The product needed no change.

| check | result |
| --- | --- |
| Three nodes of 0.5 with TLS, under 0.5's own generator at 3,000 events a second. Each node in turn was killed and started as 0.6, then as 0.5, then as 0.6. Then came `upgrade finish`, `place_by`, and one more round of kills | All 240,000 answers were `ok`, and none of their 2,880,000 values was wrong. The audit compared 4.1 million buckets without a difference. Release 0.5 then refused the folder |
| The 23 walk-throughs in the five releases' `examples/features`, each on its own release and on 0.6 | All 100 replies had the same members and values, but for times |
| Every command and flag in each release's `--help` | None is gone. `--drain-delay` has another default, which the changelog says |
| The names of the metrics, and the members of `--json` in `status`, `top`, `audit`, `explain`, `recompute` and `erase` | 0.6 has all those of 0.2 to 0.5. Of 0.1's it lacks `counts.segments` and `counts.pending`, as 0.2 did |
| The Go client's names, each release's `example_test.go`, and the lines of `velocity.proto` | All still there. Only `DialOn` changed, whose argument is of an internal type |
| The TypeScript example with the schemas of 0.1 and 0.5, `grpcurl`, the CSV example, a settings file, `load` and `dev --cpus` | All ran |
| The DuckDB recounts of each release, on 38,521 events | No difference |
| The scorers of 0.4 and 0.5, with their budget of 4 ms, through a proxy | They run. In three alternating rounds on a crowded host, 26 of 13,500 calls were late on 0.5, and 54 on 0.6. The rounds had 13, 3 and 10 against 15, 14 and 25. We didn't find out whether that is the host or the release |
| `fault-test record` against a cluster with the fault test's features of 0.1 or 0.5 | **It fails after two minutes, and calls two promises broken,** since it now sends fields that those files lack. With the old file as `--features`, it passes |

Not run: `consume`, and `backup` to a bucket, whose old command lines are only parsed; and the steps for systemd, Docker and Kubernetes.

The thirteen scripts that showed bugs of 0.5 all exit 0 on ce9c4275. Under 1.75 times its capacity and a timeout of 10 ms, a small cluster gave `ok` answers at 77% of that capacity, where the script asks for half. With one node throttled, 0.04% of answers weren't `ok`.
On 119a03a1, twelve exit 0 beside other heavy work, the first of those two with 59%. The second couldn't set its scene, since 11% of answers were late even without a fault.
The two scripts for `explain --at` pass because it now states no reply in their scenes, with or without their triggers.

## Archiving the rules of 0.6

The first history has none of the new rules, and can't gain them, since earlier archives hold it. So `testdata/rules` has a second one. Rows are carried and pruned only after days, which needs simulated time, but only real processes write backups and exports.

| option | outcome |
| --- | --- |
| Send the same events to a real node, and import rows with carried ids | Not built. The backup would have no row that a shard had really carried or pruned |
| Serve the routes for backups from simulated nodes | Not built. The simulator has one thread, and those routes block |
| Let the simulated history end just now, and start real nodes on its folders | Chosen. One set of expected values serves the folders, the backup and both exports, which take about 300 KiB together |

That last step runs only when an archive is written. CI runs the history at a fixed date, so its outcome can't depend on the time of day.

**Wrong guesses.** A replay nine days after a pruned payment counted again, which looked like a loss. It was past the id memory of a window of seven days.
A backup that is restored into an active cluster has a lifetime's values, but not its `since`. Only a standby takes that over, and the manual now says so.
