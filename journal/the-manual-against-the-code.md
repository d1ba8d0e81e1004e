# The manual against the code

At `fcd9a36`, the manual promised less than was required in 23 places, and disagreed with itself in 12. Each was read again after the fixes, beside the code and the bugs' files.
"Known issue" is a row of the README, with a test that is expected to fail.

## Where it promised less

| | the caveat | outcome |
| --- | --- | --- |
| 1 | A majority's older disks and a reboot lose events | [Fixed](bugs/K1-older-disks-after-a-reboot.md) if the third replica heard of anything later. The rest is a known issue |
| 2 | A majority starts on folders that were left behind | [Fixed](bugs/K2-folders-left-behind.md). A shard whose processes were all killed now needs all of them back |
| 3 | `accept-risk` loses events unflagged, and can undo changes | Stays, as what the operator accepts. A returning node now keeps a log that differs |
| 4 | Two sides serve after such a resume | [Fixed](bugs/K6-two-sides-serve.md), unless the operator also resumes a shard that runs elsewhere |
| 5 | Emptied first nodes count from zero | [Fixed](bugs/K3-second-cluster.md) while a member can call them. The rest is a known issue |
| 6 | A wrong figure under a good checksum is served | Comparisons [now cover resident records](bugs/K8-K9-wrong-runs-and-resident-records.md), and audits repair. The time until then is a known issue |
| 7 | During an import or restore, counts have only what has arrived | [Fixed](bugs/s1-backup-2-long-restore-stopped-flagging.md) for a restore, which flags throughout. Other imports are ordinary writes |
| 8 | A restore lacks later erasures, and the source's later events | [Fixed](bugs/K13-K14-K15-the-gap-of-a-restore.md) for events that are dated ahead. The other two are known issues |
| 9 | A false `--complete`, or `accept-loss`, gives low values | Stays, as the operator's word. Both now vouch only for what features read, and neither a pipe nor a cut backup is taken |
| 10 | A copy counts again after the id memory, and on another card | [Fixed](bugs/K19-an-id-counts-twice.md) unless the file sets a short `id_memory`. Another card is another counter, which takes the id once |
| 11 | An extreme keeps a displaced copy | [Fixed](bugs/K18-storage-1-displaced-extremes.md). It is right at once, or flagged `correcting` |
| 12 | Import can't notice whole dollars or lost zeros; an upgrade re-keys emails | The first stays, since such a file looks like a right one. The second is [flagged](bugs/K21-upgrade-stranded-keys.md), but for ASCII emails and IPv4 networks, a known issue |
| 13 | Events up to 61 s after an erasure lose the identifier | Stays. It is 1 s, unless a stored event is dated later or a shard can't be searched, and the call returns only afterwards |
| 14 | A clock within tolerance moves a window | Stays. The window is right for the `as_of` in its reply |
| 15 | Simultaneous attempts miss each other; windows run a bucket long | Stays, as the counting rule. `strict` and a finer `bucket` narrow them |
| 16 | The minority first answers `unknown` | Stays: nobody can know of a cut before a message is overdue. Such a write is never acknowledged |
| 17 | The 2 ms has no test, and was measured narrowly | Stays, and the README says what was and wasn't timed |
| 18 | Triple load is partly refused | Stays, and the README names the miss. Overload [no longer feeds itself](bugs/stress-2-K20-overload-feeds-itself.md) |
| 19 | Filters pass `--memory` | [Fixed](bugs/stress-1-storage-3-4-memory-bound.md): they are mapped from their files. They have doubled with the log, and a node slows once they pass the page cache |
| 20 | Shards can't be split; tiny clusters; the 300-node run is old | All three stay. The first is one of the README's limits |
| 21 | A power cut waits for every node; an upgrade stops the cluster; a restore flags for a month | All three stay. The first and last prevent wrong answers, and the second follows from the new link and id memory |
| 22 | `/readyz` passes on a nearly full disk | [Fixed](bugs/reader-3-K50-nearly-full-node.md) |
| 23 | The unit, the image and the chart were never run | Stays. The chart's upgrades [were tried](bugs/K33-K57-helm-upgrades.md) against Kubernetes' controllers, without containers |

## Where it disagreed with itself

| | the disagreement | outcome |
| --- | --- | --- |
| 1 | "Never a right answer", beside nine exceptions | The exceptions are the known issues, and three choices of an operator in `promises.md`. `faults.md` now opens with them |
| 2 | No feature is `ok` with part of its window missing, but for a running restore | The code was fixed, as in 7 above |
| 3 | The minority and overload "refuse", or answer `unknown`, or queue | `faults.md` and `promises.md` give the order: a queue for bursts, and `unknown` until a cut is noticed |
| 4 | `--memory` is a bound, or can be passed | The code was fixed. `operations.md` names the mapped pages, which the system can take back |
| 5 | No request waits for an election, or some do | Both pages now make the exception for a moving seat |
| 6 | Short and long windows have different paths, or one record | One record. `counting.md` was wrong, and "short" only affects what `explain` calls a path |
| 7 | An undeclared name is a mistake, or still accepted | `api.md` and `features.md` say that a name which was once declared is accepted |
| 8 | A reply always includes its event, or not an erased member | `counting.md` makes the exception |
| 9 | An unready node answers, or refuses | `operations.md` lists when it gives no `ok` value |
| 10 | Rolling upgrades within a link version, but a new entry needs no version | A new kind of entry now needs a new link version. No test holds that rule |
| 11 | The upgrade steps lacked the changelog's | They have them, before, during and after |
| 12 | Keys are taken as sent, or `42.0` is `42` and emails are normalised | Both hold: strings are taken as sent, and only JSON numbers by their value. `features.md` is the finer rule |

## What else was wrong

- The table of formats had old versions for the runs, their manifest and the import's checkpoint. Every format that changed had a new version in the code, but for the event,
  whose old layout is still read and whose new one shard state 5 keeps from earlier releases.
- `deploy.md` still said that two restarted nodes resume without the third, which the fix of 2 ended.
- `audit --help` said that an audit changes nothing, though a replica that differs now leaves service.
- The Go client takes another connection for every 80,000 calls a second, not 50,000.

Nothing that a test holds was wrong: the table of packages, the metrics' names and the SQL recount. The simulator's table of planted flaws was right too, but only repeated the patches' first lines, and is gone.

**How it was checked.** Scripts followed every link and anchor, and looked up every test, conformance case, planted flaw and flag that a page names. Timeouts, sizes and limits were read beside the code's named constants.
The examples' commands ran on real nodes, the last of them across an upgrade from `fcd9a36`. No figure was measured again.
