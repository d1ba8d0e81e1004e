# Running every find's script again, before 0.7

Each find has a script that exits 0 if its bug is gone, 1 if it shows, and 2 if it can't set its scene. Its control leaves the trigger out.
We ran the 106 scripts of the bug round on 0.6, their controls, and the scripts of the finds that came while we fixed those.
Up to twenty ran at once on ten cores, which other tests used too. Fixes were still landing, so most passes span several commits.

No fixed bug was shown to have come back. Eight listed bugs still show. Seven new ones showed in the last pass. Six are fixed, and one is listed.

## The passes

| pass | commits | runs | exit 0 | exit 1 | exit 2 |
| --- | --- | --- | --- | --- | --- |
| the round's scripts | `16b00b84` (102), `a9a950c7` (4) | 106 | 93 | 4 | 9 |
| their controls | `16b00b84` (51), `a9a950c7` (55) | 106 | 100 | 0 | 6 |
| the later finds | `a9a950c7` | 67 | 61 | 4 | 2 |
| the round's scripts again | `e4e32b83` (30), `64692519` (73), `a1019476` (3) | 106 | 93 | 7 | 6 |
| the later finds again, with ten new ones | `e4e32b83` (22), `64692519` (54), `a1019476` (1) | 77 | 65 | 10 | 2 |

The earlier release was 0.5 for the round, and 0.6 for the later finds. releases-1 needs 0.5, and had it only in its second pass.
Seven scripts have been staged anew: K3, data-13, field-10, leads-4, limits-5, operator-1 and rules-8. All seven exit 0.

Below, "both" means both passes of that script. "Alone" means beside at most two other scripts, though the other tests went on.

## Open and listed

All are in the [known issues](../docs/known-issues.md).

| script | exit | what it showed |
| --- | --- | --- |
| core-5 | 1 in both | No event was stored in 50 s, after a second node failed while a rebooted one caught up |
| growth-3 | 1 in both, and alone | Alone, the shard carried about 0.7 million events while 2.6 million came |
| growth-5 | 1 in both | One new feature took an event from 82 to 133 bytes |
| leads-10 | 2 in both | Calls are still refused after the clocks step back. The nodes now say so and aren't ready, so the script gives up as it waits for them |
| limits-4 | 2, then 1. Alone, 1 and 0 | Beside an erasure a second, 45%, 56% and 69% of answers were `ok`, and the script wants 60%. In one run they still fell after the last erasure, to 11%. The first pass was too slow to set the scene |
| callers-5 | 1 in both | A proxy that stood still gave up all 200 kept events |
| final-2 | 1 in both | About 2% of replies mixed two events' `last` values |
| ledger-2 | 1 in both, and alone | In 100 ms, 332 to 498 of a batch's 1,000 events were stored, and the script wants 500 |

## New, and fixed during the run

These had just been found, and were not yet listed when they exited 1.

| script | exit 1 on | afterwards |
| --- | --- | --- |
| rooms-1, rooms-2, rooms-3 | `e4e32b83` | Exit 0 on `a1019476` |
| again-4 | `e4e32b83` | Exit 0 on `e2491f30`, but [that fix is undone](bugs/0.6-again-4-new-lifetime-stops-an-unfinished-standby.md), and the bug is listed |
| again-5 | `e4e32b83` | Exit 0 on `e2491f30` |
| again-6 | `e4e32b83` | Exit 2 on `e2491f30`, since `upgrade finish` now refuses again where it had hidden the hole. That is the fix. We didn't go on with `--yes` |
| again-7 | `64692519` | Exit 0 on `c30f7c59`. It also exited 0 on `e2491f30`, before its fix, so one pass proves little |

## Scenes that this release refuses or no longer has

| script | exit | why | what we ran instead |
| --- | --- | --- | --- |
| data-13 | 2 in both, and with 0.6 | The cluster refuses a consumer of 0.5, and once it is finished, one of 0.6 | The restaged script exits 0. So does a copy with a consumer of 0.6 on an unfinished cluster |
| growth-6 | 2 in both | `init` refuses 200 shards on nodes of 256 MiB, and allows 38 | A copy with 38 exits 0. A first copy exited 2, by our own mistake in a flag |
| operator-1 | 2 in both, and its control | It upgrades from 0.5 one node at a time | The restaged script and its control exit 0. A copy that stops the cluster exits 2, since `since` is no longer 1970. That copy's control exited 2 too: it ran `upgrade finish` just after the restart, and was told that the map had yet to be upgraded |
| operator-5 | 2 in both, and its control | Nodes refuse a proxy of 0.5 | With a proxy of 0.6, the script and its control exit 0 |
| rules-8 | 2 in both | The old revision now gets `invalid_time`, which is the fix | The restaged script exits 0 |
| regions-1 | 2 in both | `upgrade finish` refuses until the standby has finished, which is the fix | A copy that expects the refusal, and then finishes the standby first, exits 0 |
| growth-5's control | 2, also alone and with more time | It waits for the log's files to be packed, but a [joined segment](../docs/formats/segments.md#joined-segments) keeps its files | A copy that counts those as packed exits 0 |

## A starved machine

| script | in the crowd | the run that passed |
| --- | --- | --- |
| limits-2, and its control | 2 in the first pass: too busy for a timeout of 10 ms | Both exit 0 alone, and the script in the second pass |
| limits-6 | 1 in both, with 18% and 74% `ok`. The lead had moved, as it should. The second run had only one other script beside it | Exit 0 three times alone, with 90%, 98% and 98% |
| the controls of limits-4 and limits-6 | 2: too slow for their rate | Both exit 0 alone |
| callers-6 | 1 in the first pass: one burst of three timed out | Exit 0 alone, and in the second pass |
| growth-4 | 1 in the second pass, with pauses of up to 500 ms | Exit 0 alone, and in the first pass |
| history-1 | 1 in the second pass: 42% of the other token's events were refused, and only during the short timeouts | Exit 0 in the first pass, and twice alone. Of six more runs beside six controls, five exited 0, and one was too slow to set its scene. Those controls all exited 0. We haven't ruled out that short timeouts still matter on starved cores |

## Other causes

| script | exit | why |
| --- | --- | --- |
| field-1 | 2 in the first pass | gunicorn wasn't installed. With it, the script and its control exit 0 |
| round-1 | 2 in the first pass | It exports while it waits for an expiry, and the export said to run it again, as events had begun to expire. Exit 0 when repeated, and in the second pass |
| return-2 | 2 in the second pass | A node wasn't listening four seconds after its start. The script deletes the nodes' logs, so starvation is only our guess. Exit 0 when repeated on that commit, and in the first pass |
| leads-4, restaged | 2 once | We gave it 0.6 as the earliest release, and it needs 0.5. With that it exits 0 |

## What we didn't run

There was no script that we had no time for. But no whole pass ran on the last commits, and the controls ran only once. We didn't run the later finds' controls, or the further scripts that some finds have.
A pass shows only one form of a bug: leads-14, floods-1 and last-1 exit 0, and the known issues list what is left of each. machines-1 is a race, so its passes prove little.
