# One client for operators, and one way to change the map

## The problem

A review of 0.5 counted the ways in which operators' commands did the same three things.

| job | the ways in 0.5 |
| --- | --- |
| Trying again | Five loops: the admin client's detour, the importer's sender, the backup's `persist`, the export's choice of replica, and the importer's notes. Three types meant "final", and one client found a refusal by the first word of its message |
| Noticing a silent node | Four: a probe for long actions, another for a control seat, `/healthz` before a detour, and heartbeats on streams |
| Changing the map | Five pairs of handlers asked the control seats in turn, with tickets. Three other routes went to a random seat, without. One of those took a struct of 23 optional fields, which held 15 commands |

Each was added for a bug, and a fix to one didn't reach the others. The next features needed half a dozen more commands, each of which would have had to pick among them.

## The client

`ops/rpc` has one decoder of errors, one loop, one watchdog and one pool of nodes. Two things didn't fit the first plan.

**"Refused" depends on what is repeated.** We expected three classes to decide everything. But a node's refusal ends the sender's loop, and must not end the backup's:
"a window was lengthened while events were loaded" is final for that request, while the restore's next pass reads the new map and succeeds. The export is alike, since its next attempt asks another replica.
The old types hid this, because each loop ignored the others' final errors. The options were a fourth class, rewrapping errors at each layer, or a property of the loop.
We took the last, `Retry.Varies`, since the difference lies in what the loop repeats. A refusal of the caller's token, and what the command marks itself, end every loop.

**The detour still probes first.** A watchdog beside the call would do for reads. But the detour repeats any request, and one that was left with a paused node would take effect when that wakes.

"Damaged" is now a class of its own. The restore's sieve passes over only a lost or altered file, where it used to pass over any refusal.

## The change

A `control.Change` is a type with `Apply(map, now)`, and a row in one table. All 23 kinds go to a seat in the same way, with a ticket.

The review hoped that the ticket could replace every guard against repeats. It replaced one.

| guard | now | why |
| --- | --- | --- |
| `ChangeMap` never proposes twice | gone | A change that can be undone leaves its ticket in the map, which refuses the same sequence. The others are safe at any later time |
| A note names `Settled` | a field of `NoteHistory` | The ticket begins at the node. A note that waited in a paused node's socket gets a fresh one, and would reopen a closed gap |
| A standby's features name what they `Replace` | a field of `TakeFeatures` | Likewise |
| Term and incarnation | `Basis` | Likewise |

We weighed letting the command choose the ticket, as etcd's clients do, and didn't build it. A late request of a command that was killed has a ticket that no map has seen, so it would still need those fields.
And the map keeps 32 tickets, which a restore that follows a backup would keep pushing out.

Changes travel as JSON, like the rest of the admin API. They hold definitions and tables whose stored form is JSON, so Protocol Buffers would only have wrapped that.

**A mistake on the way.** Asking the seats in turn waits 3.5 s for the first, and a backup gives a change 3 s. Through a node without a seat, it would never have got past a first seat that hangs, where the random relay did two times in three.
We found that by reading. A node now begins with the next seat after a caller's deadline has passed (`admin.ACallerThatCannotWaitOutAHungSeatReachesAnotherNextTime`, which failed before).

**Beside 0.5.** Until cluster version 3 is active, nodes and commands send the old routes, and they serve those in any case. The small types kept the members' names of the old struct, so the adapter only finds which member is present.
We ran two regions of four nodes, each with both releases, and commands of both. They changed features, shards and nodes, erased, and took turns twice. After `upgrade finish` one region was demoted and promoted with a node paused. An event after each promotion got the right count.

## What it cost

The review expected about 450 fewer lines, and the product grew. These figures leave out tests.

| step | lines added | removed | net | net without comments, blank lines and imports |
| --- | --- | --- | --- | --- |
| the client | 707 | 534 | +173 | +27 |
| the change | 986 | 594 | +392 | +194 |

The old loops were short, so sharing one saved little. A type for each command takes about ten lines where a field took one or two.
132 lines are adapters that go with the next release, and 52 are the two packages' comments. The gain is that a new command needs no loop, timer, error type or inner route.

## What we left

Five commands still sleep for half a second after a change, so that idle callers have the new map. They can't wait for the thing itself: callers poll for the map, and no node knows who they are.
That would take a list of callers with an acknowledgement from each, and a rule for one that is silent, which is a timeout again.

The Kafka consumer, `init` and a node's joining keep loops of their own. They wait for a state, with no patience to count.
