# Testing power cuts and operators' changes on real processes

`velocity fault-test` changes neither features nor shards, erases nothing, and loses no unsynced write. Checks that did were written three times and thrown away.
`schedule.PowerCutsAndOperatorsChangesKeepEveryPromise` now does it, with the fault test's own load, record and checker.

## Power cuts

| option | outcome |
| --- | --- |
| Loop devices, copied at the cut | Tests the unchanged program and the kernel, but needs root. Not built |
| Keep a second copy of each file as of its last sync | A second model of a disk, and no torn writes. Not built |
| Trace the file system's calls, and play them on the simulator's disk | Chosen. It takes one file behind the build tag `powercut` |

Syncs stop ending up to 200 ms before the cut, since a fast disk otherwise has little to lose.

The trace lies above the system calls, so it can't see a missing `O_DSYNC`. What a folder holds when its node starts counts as synced.

## Changes

Each runs beside one or two faults: a kill, an emptied folder, a pause, a cut, or a power cut of one node or of all.

| change | how the record is judged |
| --- | --- |
| drop features, and add them again | Only those may be missing or flagged, and only until `apply` returns. Every `ok` value has all its history |
| add and retire a shard; replace a node; retire shard 0, then join and restart | No new excuse |
| import | Its rows are writes that are acknowledged when it ends |
| erase identifiers that are in use | An event from before loses them, also when it is replayed. One from after keeps them, and any other may do either |
| lose two disks, and accept the risk | No new excuse. The test imports all acknowledged events and then accepts the loss, so values must be flagged truly until then, and exact afterwards. No further fault comes meanwhile |

Three mistakes in the test itself:

- Letting every reply count its own copy loosened the check of sums. The checker's own tests caught that.
- A feature that is being dropped can be `catching_up` for a moment, and not only `backfilling`.
- `import --complete` closes no gap if the file has a copy that another outranks, as a true history can. That failed one run of nine.

## What it catches

| build | outcome |
| --- | --- |
| release 0.4 | 439 low `ok` values after the accepted risk |
| the planted flaw `synced-before-sync` | 47 acknowledged events lost |
| before [the fix for a retired shard 0](bugs/0.4-tools-4-nodes-panic-once-shard-0-retires.md) | a node dies |
| `vfs.Publish` without its sync | Not caught, in one run with one shard. Why wasn't traced |

It has found no bug in today's code. Its clusters run side by side in about two minutes on four cores, and in up to 3.5 beside other tests there.

Wrong clocks, full disks, rules other than counts, sums and distinct counts, and exports under load are still left to the simulator and to other tests.
