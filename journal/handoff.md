# The handoff between the three paths

**Superseded** by [runs](runs.md) and [records](records.md). The paths still divide the log by position.

## The problem

Three paths count the same log, at different speeds. Wherever two meet, an event can be counted by both or by neither.
Late events, retries with a new time, and crashes all push on that seam.

## What other systems taught

These come second-hand, from the project's starting design, which studied the systems' code and bug reports. They were not rechecked.

| system | what goes wrong, or right | what Velocity does about it |
| --- | --- | --- |
| Summingbird | When batch work is late, a stretch of time is served by nobody, and the answer doesn't say so | A live generation goes only in the step that publishes its replacement. A late recompute costs memory, then stops applying |
| Chronon | A fresh batch result met an old idea of where it ends, and the overlap counted twice | The position is inside the commit that holds the values, and one pinned version gives both |
| Pinot and Druid | One served days that were partly loaded; the other waits until a version is whole | Recompute and repair each appear in one atomic step |
| Netflix's counter | It turns away events that are seconds late, and a slow replica can still make a rollup miss one | The boundary is a log position, so a late event is just a new entry |
| Photon | Remembering an id and applying its event are two steps, with a crash possible between | The id and its effect are in one record, or at least one commit |
| CURP and Skyros | One round trip, but only with every replica and without two requests on a key | Any two replies merge by id, and a contended key only makes the lists longer |

## Decisions

**`b` is the applied position, not the stream's.** The starting design cut a generation at `s`. But memory is freed only
by a recompute, so a stalled stream would then stall the shard. Cutting at the applied position leaves the stream free
to lag without limit, and long windows never go stale for its sake.

**The inline view keeps every copy since `b`.** Short windows and deduplication need them anyway. It follows that a
restart replays from `b` whatever the stream saved, and that the saved stream spares only the folding. So it is saved
rarely: at a generation's age of 30 s, 60 s, 120 s and so on, and under load most generations are dropped sooner.

**Applying does no I/O.** A copy is recorded at once and resolved (what does it add?) when the batch view has been
asked about its id and members. The request's own read has nearly always asked already. Otherwise the next read or the
stream does.

**Distinct counts are added up, like counts.** Merging member maps by maximum makes a read cost as much as the key has
members. Here a member that moves to a later bucket gives +1 there and −1 where it was. The price is that those −1s
depend on what the batch view said. When a recompute changes a key's members, the key's newer copies are resolved again.

**First copy wins live; the recompute corrects.** Making the live views exact at once would need `max` and `distinct` to be
undone on the request path. The requirements allow any one copy. They don't allow two, so a copy that joins two counted
events makes reads of that key wait for a recompute.

**Replicas can disagree about members.** If A has corrected a winner and B hasn't, B may call a pending member known
while A's base lacks it. A count of corrections for each key was the first idea, and is wrong: a replica that sees two
changes in one recompute counts one, and would differ from its peers for good. The mark used is the index of the last
copy that ranks before an earlier-logged one. That depends on the log alone, and it lapses when the copies leave the window.

## Bugs found

**A pending copy that adds nothing can still matter.** The property test failed about once in 4,000 histories. B had
applied a copy at hour 0 and held one at hour 15, which added nothing there, so B didn't list it. A had also applied one
at hour 30, and counted two events. With B's list empty, the merge trusted A. Now a pending copy is listed whenever its id has
copies with other times. `TestAPendingBridgeOnALaggardDoesNotFit` replays it.
