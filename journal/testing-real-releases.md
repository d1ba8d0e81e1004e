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
