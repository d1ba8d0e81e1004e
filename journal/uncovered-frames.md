# Frames that are never covered

## The problem

A reading of the request path against its rules found each rule in place, and the [planted flaws](../docs/simulator.md#planted-flaws) show that the scenarios notice when one isn't.
Most of what it found was in the frames that no peer ever lists: those of a caller that dies between its sends, or reaches only one replica.
A replica keeps such a frame's answer open for 5 s.

| symptom, in the simulator | cause | now |
| --- | --- | --- |
| After one such read, 4 s of 30,000 frames a second took 5.1 s more CPU, on one node's loop | Answers left their list only from the front, and the whole list was searched each millisecond | Late answers are in a linked list, and nothing searches it. The run takes as long as one without that read |
| After 32,768 of them, the replica declined everybody as overloaded. With another node down, writes failed | They filled the bound on open answers | The oldest is given up if it lacks only its cover |
| A read waited 400 ms for its retry, when a stream's last notice was lost | A peer was queried only if it had been silent since the read began | It is queried whenever an answer is late and the peer has been silent for 3 ms |
| With 40 ms each way, calls took up to 59 ms for good, where 41 would do | Queries are repeated after 20 ms. Each crossed a start, named the stream before, and so caused another start | Only a query that names no stream causes a start. A receiver asks so when a notice doesn't fit |

## Options that weren't taken

A shorter life for open answers would only raise the rate that fills the bound. Backing off the queries leaves the loop of starts in place whenever two are on their way.

## Wrong guesses

A frame that is read again after its buckets were dropped looked like a way to a low value. The workers already give no values before the horizon.

Killing a node before its sync no longer loses the frame, since the witness keeps it. So a scenario that kills one can't catch an early SYNCED. The one that does hangs the disk, and sees that the call stays open.

## What the reading missed

A fresh seed had one resident count too high, on a node that had lost its log. A restart counted its unlogged frames as soon as the saved log was replayed,
under whatever definitions that had, or the map's if it had none. Those can be older than a frame's, or be followed by older ones. A family then lacked the event, or had it twice.
A plain kill just after a change of features was enough for an `ok` 0. Each such frame is now counted once the log has reached its definitions, as a fetched one always was.

## One id, many copies

CPU for three simulated nodes with 512 MiB each and a recompute every minute, at 1,000 events a second:

| the copies | 40,000 | 160,000 |
| --- | --- | --- |
| have distinct ids | 0.9 s | 5.2 s |
| are equal | 0.6 s | 2.7 s |
| are each stamped later | 0.8 s | 4.9 s |
| have a member each | 1.3 s | 4.0 s |
| have a card each | 3.0 s | 20 s |
| are each earlier than the last | 3.1 s | 23 s |

The last two still grow faster than the number of copies. Each of those copies decided a figure when it came, so the id files name them all, and every step of the stream
and the recompute that meets the id reads them again.

An audit took 3,073 passes over the log once one id's copies alone passed its memory, because it then took the keys' share away. The keys now keep half.
