# The independent check

A model that wrote none of Velocity, and read only its docs and tests, used it as an outsider would. [The promises](../docs/promises.md) came from that.
Everything ran on one machine whose load average was 30 to 95, so nothing here says anything about speed.

## Method

| what | how |
| --- | --- |
| The README and the docs | Their commands and examples, on a fresh clone |
| Meanings | About 550 assertions over HTTP and the commands: spellings, window edges, differing copies, mistakes, bursts, import, export and restore |
| Faults on `velocity dev`, on two cores | A node killed, paused, emptied and rolled back; two stopped; all killed and resumed. Six callers' replies were held to bounds worked out apart from the fault test |
| `velocity fault-test` | Every fault, with 3, 4 and 7 nodes, with and without TLS, at 500 and 2,000 requests a second |
| A move and a backfill at once | Under TLS and `fault-test record`, a node joined, three features were added over 150,000 events, nodes were killed and emptied, and the new node was removed |
| More than a minority | Two and three folders emptied or rolled back, also while the third node lacked events |

[Separate machines and power cuts](separate-machines.md) were checked apart. Not run: systemd, Docker, Helm, the 300-node example, the benchmark, and the load examples at their full rates.

## What it found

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

Three caveats were reported, and kept as documented: the rejects file of an import holds raw identifiers, any token can obtain the hashing
secret, and two kinds of value can be off, unflagged, while an erasure is swept.

## The last round

At `e6338ed`, each was run once, and every check that it exercised passed.

| run | writes stored | `ok` values |
| --- | --- | --- |
| `fault-test --seed 1`, on two cores | 20,391 | 519,971 |
| `--seed 2 --nodes 4 --tls` | 34,142 | 841,965 |
| `--seed 6 --nodes 7 --seats 5 --tls` | 39,552 | 968,910 |
| `--seed 12 --faults pause,cut-some --rate 2000 --duration 40s`, on two cores | 55,370 | 1,312,819 |
| The move and backfill | 13,176 | 304,337 |

So did the meanings, the faults on `velocity dev` (4,464 requests, on a real disk), and the three cases of two bad folders.
