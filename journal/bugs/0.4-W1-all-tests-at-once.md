# All tests at once overloaded a large machine

**Found by** running the README's `go test ./...` on 32 cores, where [15 tests failed](0.4-B18-control-shard-slow-to-confirm.md) beside other work.

## The load

Go runs a package for each core, and each runs a parallel test for each core. Counting the tests, that allows about 170 real clusters at once on 32 cores, and 16 on four. The simulator wants every core beside them.

| option | verdict |
| --- | --- |
| Locks on files, so that the machine has only so many clusters | Not built. A parent that holds one waits for its subtests, whose turns are taken by tests that wait for a lock |
| One such lock for each package | Not built. `go test` kills a package a minute after its timeout, also while it waits |
| A quarter of the cores, or up to four, for each heavy package | Chosen. That is about 60 clusters, and eight cores for the simulator. No test's limit or workload changes, and `-parallel` or `-seeds` overrides it |

This spares the machine, and doesn't make the product stand starvation better.

## The simulator's memory

**Cause.** The testing package keeps a parallel test until the process ends, and only shortens its list of cleanups. Ours held their worlds, disks and all.

**Our wrong guess** was the collector's setting, which let the heap grow to five times what was live. A profile showed only ordinary parts of worlds, and we took those for the running ones.

These are the whole package with `GOMAXPROCS=32`, on four cores that the first two shared with other work.

| version | peak memory | time |
| --- | --- | --- |
| before | 28.9 GB | stopped early |
| a heap of 1.5 times with more ballast, and 87 more tests in parallel | 31.1 GB | 559 s |
| also cleanups that let go, and eight tests at a time | 4.0 GB | 236 s, with 808 s of CPU |

We didn't measure the last two changes apart. The tests that don't run in parallel had 267 s of the CPU, and now have 26.

**The trial failed.** Beside other work, at a load average of 60 on a host that withheld about a third of its cores, the plain command raised that to 390, and had reported only one package when we ended it after nine minutes.

On an idle machine it then passed, in one trial of 220 s, in which 49 packages came from the test cache. CI keeps `-p 4`, since its host may be shared.
