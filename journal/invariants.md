# Invariants in every test

**Problem.** `invariant.Check` needed the build tag `invariants`, which one step of CI gave to the simulator's search.
So the simulator's scenarios, the unit tests and every real cluster ran without the checks. There were six, and none in the shard log, in copying or in the region's table.

| option | for | against |
| --- | --- | --- |
| Keep the tag, and pass it in CI | The compiler removes the checks from a release | Plain `go test` has none, and everything is compiled twice |
| Checks unless a tag says "release" | The same, and plain `go test` has them | Whoever runs `go build` or `go install` gets a node that checks |
| Always on | One build | Replicas apply the same log, so a wrong check could stop all of a shard's at once. Some checks walk a list |
| **A variable, true in a test binary or by a linker flag** | No flag, and one set of compiled packages | A release tests the variable at each check |

Only the last was built.

**Decision.** `invariant.Enabled` is `testing.Testing()`, or else is set by the linker. `devtest.Build` passes that flag, and is now the only way in which a test under `internal` builds a node.
The benchmark builds its own nodes, which don't check.

**What a release pays.** We disassembled one, and listed each function that reads the variable. A frame's answer reads it when it advances and when it is put by for reuse.
The others are a replica's tick, a change of the log, the release of a spool, and retaining or releasing a tier. Each is one comparison and a branch, with no allocation. We didn't time that.
Go's `testing` is now linked into the server and the Go client, of which about 1 KB of code stays in the server.

**New checks,** each of something that a comment already stated:

- The shard log, after each change: its files and its runs of terms are in order, the term before its first entry is known, and the summary of its files is up to date.
- Copying: a peer has one loan at most, chunks are written in order, and a copy isn't complete while a file is under way.
- The region's table: breaks are in order and apart, and checkpoints are oldest first.

None failed in the in-process tests, the simulator's scenarios with one seed, or the fault tests on real processes.

**Not done.** A broken invariant panics. Checking in releases, and closing only the replica, would need a way to tell a wrong check from wrong data.

## Steps on disk in `cmp.Or`

`cmp.Or(first(), second())` reads like "stop at the first error", but Go evaluates both. So the runs of a copy were announced after their folder's sync had failed, and a replica's folders were repaired after making its own had failed.
The first error was always returned, and we know of no harm. A check in `testing/layers` found 19 such calls in the product. It follows calls within a package, by name, down to those of `vfs` and `os`; it doesn't follow them into other packages.
Sixteen now stop at the first error. Three tidy up, and must run after one, so they stand on a line of their own.

## Limits that depend on each other

Nine constants on clocks stood in seven packages, tied by comments or by nothing: `region.DatedAhead` had its own copy of the minute that an event may be dated ahead.
They are now in `model/limits`, with the same values, and seven relations between them are constant expressions that don't compile when they are false. A test would have done too, but it would stand apart from the values.
Limits on sizes and memory haven't moved.
