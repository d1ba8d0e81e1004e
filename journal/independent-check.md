# The independent check

Five checks were made, and [the fifth](#the-fifth-check) is the latest.

## The first check

A model that wrote none of Velocity, and read only its docs and tests, used it as an outsider would. [The promises](../docs/promises.md) came from that.
Everything ran on one machine whose load average was 30 to 95, so nothing here says anything about speed.

### Method

| what | how |
| --- | --- |
| The README and the docs | Their commands and examples, on a fresh clone |
| Meanings | About 550 assertions over HTTP and the commands: spellings, window edges, differing copies, mistakes, bursts, import, export and restore |
| Faults on `velocity dev`, on two cores | A node killed, paused, emptied and rolled back; two stopped; all killed and resumed. Six callers' replies were held to bounds worked out apart from the fault test |
| `velocity fault-test` | Every fault, with 3, 4 and 7 nodes, with and without TLS, at 500 and 2,000 requests a second |
| A move and a backfill at once | Under TLS and `fault-test record`, a node joined, three features were added over 150,000 events, nodes were killed and emptied, and the new node was removed |
| More than a minority | Two and three folders emptied or rolled back, also while the third node lacked events |

[Separate machines and power cuts](separate-machines.md) were checked apart. Not run: systemd, Docker, Helm, the 300-node example, the benchmark, and the load examples at their full rates.

### What it found

| finding | how it showed | outcome |
| --- | --- | --- |
| Two folders rolled back while the third node was behind gave `ok` 10 for 20 acknowledged events, though both witnesses knew | Staged by hand, from a caveat that said "after a reboot". The fault test and the simulator harm only a minority of disks | Fixed: the shard waits for `accept-risk` |
| `duplicate` was false for 8 to 16 of about 30,000 writes | All three full runs of the fault test. The docs had called it a limit | Fixed: a copy names the call that sent it |
| With one link cut, 14 to 25 requests hung for their whole 30 s | Only at 2,000 requests a second on two cores, where replicas lag; the default 500 passes | Fixed: a leader that can't commit is replaced. The four failing runs then passed |
| A node without a majority gave the reason `clock_skew` | All killed, one emptied, two started | Fixed |
| Without a majority, `audit` and `recompute` took 50 s to fail | Two nodes killed | Fixed |
| A write was `refused` just after a second node became ready | Once, after a 100 s outage; 46 more tries were clean | Cause unknown |
| A node with `--memory 512MiB` peaked at 539 MiB | Rebuilding an empty folder at 14,000 events a second | Open |
| During a move, one node's failure flagged about 300 requests over 8 s | Four nodes on two starved cores; none on four cores | Kept as a limit. No value was wrong |
| The simulator's `-story` example printed nothing | It lacked `-v` | Fixed |

Three caveats were reported. All have since been fixed: [the rejects file](gaps.md#the-rejects-file) holds no identifiers,
obtaining the hashing secret needs a client or admin role, and values that an erasure puts in doubt are flagged.

### Its last round

At `e6338ed`, each was run once, and every check that it exercised passed.

| run | writes stored | `ok` values |
| --- | --- | --- |
| `fault-test --seed 1`, on two cores | 20,391 | 519,971 |
| `--seed 2 --nodes 4 --tls` | 34,142 | 841,965 |
| `--seed 6 --nodes 7 --seats 5 --tls` | 39,552 | 968,910 |
| `--seed 12 --faults pause,cut-some --rate 2000 --duration 40s`, on two cores | 55,370 | 1,312,819 |
| The move and backfill | 13,176 | 304,337 |

So did the meanings, the faults on `velocity dev` (4,464 requests, on a real disk), and the three cases of two bad folders.

## A second recorder and checker

Another model wrote its own recorder and checker, and ran them over HTTP, gRPC and Go, with hot keys, moves, backfills, imports and erasures. No count was wrong in any round.

| finding | outcome |
| --- | --- |
| Percent-encoded parameter names were refused | Fixed in `4723f27` |
| An import aborted beside a feature change | Fixed in `7056592` |
| An export repeated rows after an erasure | Fixed in `f3631ff` |
| Calls with long timeouts were refused on starved cores | [Fixed](overload.md#slow-is-not-overloaded) |
| A stored write that timed out said `duplicate: false` | Fixed in `faebf1b` |
| On starved cores, a backfill and an import once didn't end in 90 s | [A livelock](changing-features.md#bug-slow-offers-were-never-heard) with these symptoms was found and fixed |

### At `b219359`

A checker that wrote neither it nor Velocity ran it once. Ten of its 11 runs passed, and **one failed**.

| promise | checked | broken |
| --- | --- | --- |
| Acknowledged events survive, and a minority refuses | 4,235,607 | **1,421** |
| Reads count all that was acknowledged, and their own event | 22,246,485 | 0 |
| An id counts once, and buckets equal a recount | 26,756,396 | 0 |
| What isn't right is flagged, with a true age | 2,544,272 | 0 |
| The fault test, availability, the API and the commands | 1,108,478 | 0 |

All 1,421 were in one run, where a node whose outgoing bytes were held back went on storing writes and answering `ok`. All 1,317,660 acknowledged writes were in the log.

**The likely cause: a node could take a peer's addresses in place of its own `--peers`.** When a peer's welcome carried a newer map, `Pool.dial` kept that map's addresses,
also in a node's own pool. This check cuts links by giving each node its own proxies in `--peers`, so the node could reach a real majority through another's proxy.
The failed run's connections weren't recorded, but the same happened when staged on three nodes:

1. Give each node its own proxies, change a feature, and restart the first two nodes in turn. The third is now connected to the first's proxies.
2. Hold back what the third's own proxies send. A write through it is `stored`. Without the feature change it keeps to its own addresses, and the write is `unknown`.

That broke "addresses always follow `--peers`" in [operations](../docs/operations.md), and mattered only where nodes' lists differ. [Real power cuts](separate-machines.md#power-cuts-again) at the same commit passed.

### At `c1e9bae`

That commit fixes it, and the staged write is now `unknown`. The whole check was run once more, unchanged: all 11 runs passed, with 4,545,625, 21,710,369, 26,415,987, 3,082,696 and 1,046,841 things checked in the rows above.

## The third check

A third model wrote another recorder and checker, from the docs, the `.proto` file and the Go client's documentation. They aren't in the repository.
**No run had a wrong count or lost an acknowledged event.** What failed was the limit on simultaneous attempts, one age, and availability.

### Method

| part | how |
| --- | --- |
| Traffic | An open loop over HTTP, batches, gRPC, its stream and the Go client, always under TLS, mostly 300 to 1,100 calls a second. Retries, differing copies, late and early events, hot keys, bursts and strict calls |
| Judging | Each value is held to what was acknowledged before its call and sent before its reply. On many cards each amount is another power of two, so a sum names the very events that it counted. At the end every key is read, and again after a replay of the export and a recompute |
| Partitions on one machine | Each node has a network namespace, behind a router that drops packets silently. So the Go client is cut off too |
| 16 scenarios on 3 to 18 nodes | Every fault of one node; majorities killed, rebooted, emptied or full; overlapping faults; overload; joining, draining, replacing and removing; zone outages; no control majority; five seats; erasure, gaps and a restore. Eight have backfills and imports under load |
| Separate machines | Five nodes of 2 cores for 185 s, while a node is drained and undrained, features are backfilled and history is imported. Nine faults of one node, among them three power cuts, 20% loss, a slow disk and a clock 20 s behind. Then a five-way split and four power cuts of all, one during a split |
| `available` | A call with a 5 s timeout, not through a faulty node, must be stored and `ok` unless a majority is faulty. On separate machines the cluster has 8 s to recover from that |
| The checker itself | It caught each of 22 small changes to a clean record |

Three of its own checks were wrong, and were replaced. It expected a negative `last_seen` for an event dated ahead, where the product gives 0 and the docs now say so.
It took an `undrain` that changed nothing for a change made without a control majority. And one placement left no way to stop only the control shard.

### Findings

| finding | how it showed | outcome |
| --- | --- | --- |
| Writes that no majority stored had `ok` values, so 8 attempts on a card all saw 1 | A Go client that reached three nodes which were cut from each other; two full disks | Fixed in `42628a5`: they are `stale` |
| After a split and a power cut of all, shards stayed down for 10 s or more with every node running | First on separate machines, then on one | `ce282f8` cured it on one machine. **It remained on saturated ones**: see below. [The fifth check](#the-fifth-check) led to a fix in `67b832f` |
| A drain called off a move that the shard had finished. Callers didn't know the new holder, so one more fault flagged the shard | Once among random faults, then in all 7 runs that aimed at it | Fixed in `41d9444` |
| An `overloaded` value had an age of -63 ms | Once | Fixed in `e864877` |
| On saturated cores, calls with 5 s to spare are refused as `overloaded` within milliseconds | Whenever CPU ran short, at times without a fault | Open |
| `fault-test` picks ports that the kernel may give to outgoing connections. A restarted node found its port taken, and `recovers` failed | On a machine whose ephemeral ports begin at 16384 | Fixed in `e7f3bb2` |

### Results

Each column is one run. `d70f173` differs from `e864877` only for clusters of over 16 nodes.

| checked | scenarios at `e864877`, up to three on 4 cores | scenarios at `d70f173`, 4 cores each | separate machines at `d70f173`, 1,100 calls a second | the same at 500 |
| --- | --- | --- | --- | --- |
| acknowledged writes found in the log | 461,492 | 387,681 | 117,430 | 72,489 |
| refused writes absent from it | 44,294 | 49,040 | 15,870 | 3,614 |
| calls to a minority, none stored or `ok` | 15,949 | 18,338 | 3,800 | 1,707 |
| `ok` values under load | 7,700,112 | 5,990,849 | 2,066,639 | 1,176,923 |
| `stale` values, true to their age | 565,589 | 527,032 | 105,306 | 48,507 |
| values after healing | 1,812,317 | 1,720,472 | 393,274 | 244,470 |
| closed buckets | 1,044,023 | 902,827 | 302,997 | 172,530 |
| bursts within their limit | 2,831 | 2,359 | 843 | 366 |
| **failures of `available`** | **16,202** of 271,344 | 0 of 184,583 | **2,637** of 86,234 | 0 of 38,990 |

**The first column failed** in 7 scenarios, on a machine with a load average of 30, where their median call took 18 to 78 ms. In one, six nodes with five seats
hadn't recovered 60 s after two were emptied during a drain and a backfill, so its log wasn't checked. Starved cores are the likely cause:
run one at a time on the same four cores, those seven passed, as they did in the second column.

**The third column failed** with the nodes at about 90% CPU. 719 calls were flagged while at most one node was faulty, mostly as `overloaded`. The other 1,918 came over 8 s after a power cut of all.
Ten seconds after the last, a fifth of the values were still `catching_up`, and the cluster was whole 8 s after the load stopped. The fourth column was run to tell load from a defect:
on the same machines, recovery took 2 to 6 s. At `b4f1016`, faster machines at 1,100 calls a second flagged nothing through the faults of one node, and 1,095 calls after the power cuts.

`velocity fault-test --tls` passed with 3 nodes at both commits, and with 7 nodes and five seats at `e864877`. At `d70f173` the latter failed on the taken port, and passed with the same seed and `--port`.

Not checked: the 2 ms, idle cost, more than 18 nodes, clocks that run ahead, torn or failed writes other than by a power cut, Parquet and CSV, revoked tokens, the status page and the deployment packages.

## The fourth check

Another model checked `36fc376`, and its numbers were lost. It found no wrong count, and two defects:

| finding | outcome |
| --- | --- |
| After an erasure and an import of the cluster's own export, an export repeated rows | Fixed in `713db32` and `a9721a6` |
| A folder that was copied into place just before a start was torn by a power cut | Fixed in `2225ca8` |

## The fifth check

A model that read none of the Go source wrote another recorder and checker, which aren't in the repository.
It ran the whole check at `2225ca8`, and at `139b5a8` after the fixes. Another such model repeated it at `67b832f`, with the same programs and with the separate machines' fault schedules rebuilt from the earlier records.
**At `67b832f`, no count was wrong and no acknowledged event was lost. Two of the 17 runs failed on availability**, since a resume after `accept-risk` took up to 9.9 s, where the check allows 8.

### Method

| part | how |
| --- | --- |
| Traffic | An open loop over HTTP, batches, gRPC and the Go client, under TLS, with retries, differing copies, late and early events, hot keys, bursts and strict calls. Backfills, imports and recomputes go on throughout, except without faults and with a former cluster |
| Judging | As in the third check. After healing, every key is read, the export is imported again, and every key is read once more. Exports and closed buckets are compared with the record |
| One machine | 700 calls a second on 6 cores of a shared machine. Each node has a network namespace, and an ext4 image in memory, which a power cut shuts down without a flush. An unsynced file must be gone after each cut |
| Its 12 scenarios | No fault; every fault of one node; lost majorities; faults while nodes join, drain, leave and are replaced; power cuts during moves, with and without lost disks, on three seats and on five; copied folders; erasure, re-import and restore; most disks lost and `accept-risk` three times running, on three seats and on five; a former cluster's Go client and folder, with the same shard count and with another |
| Separate machines | Five nodes of 2 cores, with seats moving throughout. At 400 calls a second, 11 faults of one node in one run, and 8 of a majority's power in another. At 1,500, four power cuts of all |
| `available` | A call with a 5 s timeout, not through a faulty node, must be stored and `ok`. After a majority's fault the cluster has 8 s |
| The checker itself | It caught 29 errors planted in clean records, and 28 of the 29 at `67b832f`: the other made a hot key's 217 into 218, where the record allowed 210 to 232. Run on `36fc376`, it found both of the fourth check's defects |

Some of its own checks were wrong, and were replaced. It expected an erased card to be a distinct member in the reply to an event that the erasure covers; it now
requires the opposite, unless the key is erased too. And two planted errors fell on counts that a write without a reply, or a differing copy, could explain. The same records were judged again.
Two runs were void, since the recorder gave a bad command. The scenarios of `accept-risk` and of a former cluster were added after those defects were known.

### Findings

| finding | how it showed | outcome |
| --- | --- | --- |
| An `accept-risk` outlived its incident. When two disks were lost again, 13 of 21 shards resumed with no operator | At `2225ca8`, 19 s after the command. Traffic had been stopped first, so nothing was lost | Fixed in `614b44d` |
| After `accept-risk`, one shard still waited 120 s later, and needed a second command | At `2225ca8`, in 2 of 4 incidents | Fixed in `614b44d` |
| After a power cut of all with one disk lost, a shard was down until the emptied replica had copied its whole log | At `2225ca8`, 23 s on separate machines, with about 15 MB a shard | Fixed in `614b44d`: the same step took 1.2 s |
| A former cluster's folder or Go client gave **wrong `ok` values** after a restore | A review found it. At `2225ca8`, the two scenarios then had 206,438 such values | Fixed in `a181692` |
| After `accept-risk`, shards are down while an emptied node copies the log | Seven incidents took 2.0 to 9.1 s at `139b5a8`, one of them over 8 s. At `67b832f` they took 2.5 to 9.9 s, four of them over. The load average was near 40 both times | Kept as a [limit](../docs/faults.md#accepting-the-risk). **It failed `available`** for 586 calls, and then for 1,494 |
| On saturated cores, after a split and then a power cut of all, one shard resumes late | 13.8 s at `139b5a8`, which failed `available` for 1,248 calls; 7.2 s at `2225ca8` | [Fixed](recovery.md#a-resume-behind-background-jobs) in `67b832f`: the same step took 2.2 s, in one run |

In the saturated runs the median node was at 90 to 92% CPU as its host measured it, and the busiest at about 85% by its own count. Before the fix, the six power cuts without a split took 0.9 to 3.6 s.
After the split, the last shard waited for a replica that had pending rows and was under 200 entries behind, and whose log didn't grow for 5 s or more.
At `67b832f` the four cuts took 1.7, 2.2 (after the split), 1.9 and 2.0 s, and the eight at 400 calls a second took at most 1.5 s.

The failures at `67b832f` were in the two scenarios that accept the risk three times running: 9.9, 8.0 and 8.4 s on three seats, and 4.3, 2.5 and 8.7 s on five.
All six were slower than at `139b5a8`, by 0.5 to 3.9 s, while the incident among the lost majorities fell from 9.1 to 5.7 s. In the slowest, both emptied nodes copied
about 120 MB without a stall, at some 8,000 entries a second against 14,000 before. One run each on a shared machine can't tell the change from noise. [Side by side](recovery.md#a-resume-behind-background-jobs), the two builds were alike.

### Results

Each run was made once at each commit. Numbers are things checked, and failures are in bold.

| checked | nine scenarios at `2225ca8` | separate machines at `2225ca8` | 12 scenarios at `139b5a8` | separate machines at `139b5a8` | 12 scenarios at `67b832f` | separate machines at `67b832f` |
| --- | --- | --- | --- | --- | --- | --- |
| acknowledged writes found in the log | 705,617 | 417,832 | 938,078 | 426,200 | 951,774 | 425,868 |
| refused writes absent from it | 26,540 | 12,688 | 84,115 | 12,161 | 86,578 | 11,339 |
| calls to a minority or a waiting shard, none stored or `ok` | 36,161; **4,397** | 7,778 | 58,479 | 7,758 | 58,212 | 7,773 |
| `ok` values under load | 9,012,601 | 4,789,285 | 9,695,556 | 4,854,249 | 9,853,920 | 4,835,932 |
| `stale` values, true to their age | 339,770 | 102,284 | 609,066 | 104,021 | 609,038 | 119,235 |
| values after healing, a replay or a restore | 1,807,976 | 1,038,450 | 2,448,751 | 1,037,840 | 2,493,706 | 1,035,334 |
| closed buckets | 1,750,022 | 928,212 | 2,283,668 | 934,354 | 2,320,541 | 927,312 |
| bursts within their limit | 3,423 | 1,747 | 3,744 | 1,754 | 3,796 | 1,736 |
| `available` | 530,518; **25,269** | 337,685; **3,666** | 532,746; **586** | 337,082; **1,248** | 550,420; **1,494** | 340,277 |

The failures are those of the findings. At `2225ca8` the run of lost majorities ended with a shard waiting, so its log wasn't checked; the first column also leaves out the former cluster,
and three passing runs of power cuts during moves with other seeds. At `026681a`, between the two, the 11 scenarios that then existed all passed.
At all four commits, `velocity fault-test --tls` passed with 3 nodes, and with 7 nodes and five seats.

With no fault, at 2,000 calls a second and with files in memory, 6,991 reads through the Go client had a p99 of 1.54 ms at `67b832f`. That says nothing about the target's load.

Not checked: the 2 ms at full load, more than 7 nodes, zones, wrong clocks, the gRPC stream, `first_seen` and `last_seen`, expiry, gaps, CSV, roles, the status page and the deployment packages.
