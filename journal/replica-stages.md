# A replica's stages

**Problem.** Where a replica was in its life had to be read from five fields: three pointers that might be nil, a deadline that was zero unless it listened, and a flag in its opener.
There were 54 tests for nil in 22 files. Copying a peer's files will add a stage, and each of those tests would have had to be read again to see what it meant there.

**Decision.** `core.Stage` names six, with a table of the steps between them. Only the lifecycle moves it. [Every test](invariants.md) checks each step, that the parts fit the stage,
and at each tick that a serving replica has its seat, its saved id and a proven disk.

| option | outcome |
| --- | --- |
| A type for each stage, which holds only its parts | Not built. The compiler would check them, but every part keeps state across a reopening, and each would need its pointer replaced |
| Serving, joining and draining as stages too | Not built: they follow from the log's state, and a second copy could disagree with it |
| Check in releases too | Not built. The checks are cheap, but a wrong one would stop all three replicas at once |

**"Can the others do without me?"** was counted in four loops, which differed in ways that nobody had chosen. One counted peers with a wrong clock as taking writes, and two relied on a peer that had been silent for 750 ms, where the other allowed 250.
There is one count now, `othersCan`, and each caller gives only what it asks of a peer. The stricter rule won both times. Two questions stay apart: a closed replica has no peers, and counts the claims that it overhears; and a leader asks about another's seat.
