# data-17 and O4: the time zones' rules were out of date

**Found by** a reading of the code against its sources, and shown by the test of imports in an empty root.

**How it showed.** In January 2027, Vancouver's day turned at 01:00, and `--timezone` put its events an hour late.

**Cause.** Zones came from the machine's files, or else from Go's copy, which was 2025c. We first took this for a fault of the image alone, but the test machine's files were older still, and Go prefers those.

**Fix.** `internal/model/zones` has IANA's 2026f, and every zone is loaded there. `ZONEINFO` still overrides it, so a change of law needs no release.

| option | why not |
| --- | --- |
| Copy the build stage's files into the image | Other machines stay as old as their files, and nodes can still disagree |
| Take the newer of the machine's and ours | Compiled files carry no version, and one build would give different answers on different machines |
| A Go module with the rules | We looked up one, `4d63.com/tz`, and were offered a single version, so didn't rely on it to follow IANA |

**Cost.** About 400 KB in the repository, in place of Go's copy in the binary. Each release must run `zones/update.sh`. A machine's newer files count only through `ZONEINFO`.

**Tests.** `feature.AChangeOfAZonesRulesChangesItsFeatures` fails if the feature file's zones are loaded as before. `zones.TheRulesAreNewerThanGos` checks the data.

**A regression of this fix.** Many machines have each zone under `posix/` too, so release 0.4 took such names, and a node with one in its feature file no longer started. They now load the same rules. The name is kept, so stored features still match.
