# K34: the default bound missed limits, and the collector's limit missed stacks

**Found** in the list of known bugs. With `memory.high` at 256 MiB, a node took its bound from `memory.max`. A version 1 limit counted only at the top of the hierarchy.
The chart requested six CPUs, and the node sized its threads for the host's.

**Fix.** `memory.max`, `memory.high` and `memory.limit_in_bytes` count for the process's group and for each above it. The chart passes its CPU request as `--cores`.
The script's node now has a bound of 128 MiB.

**Test.** `machine.EveryLimitOfTheControlGroupCounts`.

## Half the CPU on garbage

Testers saw small nodes on starved cores spend half their CPU collecting garbage. Half is the most that Go's collector takes when its limit can't be met.
The limit's floor was 1.25 times the live heap, plus a fixed 16 MiB for all else that Go counts against it. Stacks, the runtime's data and gaps between objects can pass that, and the heap then has no room at all.
The floor now has what the runtime reports for those. Live data only comes near the bound through [the structures that had none](stress-1-storage-3-4-memory-bound.md).

The testers' runs weren't repeated, so this is a cause that fits, and not a proven one. `machine.StacksLeaveTheHeapRoomForGarbage` shows the mechanism.
