# Quiet callers go through one node

**Problem.** A processor has hundreds of scorers that each send one event at a time. The Go client sent each such call to every replica, which takes 20 packets.
256 clients had a p99 of 15 ms at 20,000 events/s, and at 165,000 only 14% to 21% of answers were `ok`. Every Go client also needed the hashing secret, even one that only read.

**Decision.** A quiet client sends the call to one node, which coordinates it in frames that all its callers share. [Hedging](hedging.md) removes the dependence on that node,
and [front threads](front-threads.md) make it affordable. 1,000 clients now get every answer `ok` at 165,000 events/s, at first with a p99 of 3.5 to 3.9 ms. The aim was 2, and [later runs](front-threads.md#the-stages-of-a-call-later) came nearer.

## What the client sends

| option | verdict |
| --- | --- |
| Always the fields as given, and the node does everything | One format, but identifiers would leave a process that was promised they wouldn't. Replies would also need names, warnings and mistakes |
| The encoded event, with canonical identifiers for the node to hash | The node would have to trust a `record` token's canonical forms and derived networks |
| **The encoded event if the client has the secret, and otherwise its fields** | Chosen. A client without the secret still checks and plans the request, under a made-up secret, so both kinds get the same small answer: values by index |

The relay sits where a coordinator does, below validation. So mistakes, upgrades to new definitions and the client's window needed no second version, and naming features on an event needed nothing on the wire.

## When it goes straight to the replicas

From 30,000 calls a second, which is three to a frame. It must see two stretches of 512 calls at that pace: the first opens the links, and the second uses them. It goes back after a second without.
The threshold is arithmetic, and wasn't tuned: a replica pays about 10 µs a frame, and each direct client adds up to 10,000 frames a second.

## Gateways

Every coordinating node sends frames to every replica, so spreading callers over 30 nodes leaves frames nearly empty. Callers gather on 2 + nodes/3 of them, which follows the cluster's computed capacity.
They now [gather more tightly](full-frames.md) while the load is low.

Nine nodes of one core, 100 clients and 10,000 events/s on a busy machine: 551, 560 and 569 µs of the nodes' CPU for an event with nine gateways, and 525, 542 and 532 with five.
At that rate frames are nearly empty either way. The rates at which it should matter weren't measured.

## The client's own cost

A quiet call took 76 µs of its process. The generator, with its checker, now takes 50 to 52 µs a request at 165,000/s on a quiet machine, and 72 to 80 at 100,000 and 80,000/s, where it naps more.
On another machine a profile gave 38 µs: 10.8 in reads and writes, 2.4 in Go's scheduler, about 10 in the generator, and the rest in the client, mostly cache misses.

| change | by itself |
| --- | --- |
| Clients of one process share one copy of the map | The reads of definitions, about 4 µs, left the top of the profile. It gains nothing for a process with one client |
| A quiet client may send a few calls without the 100 µs gap | Not measured. At 165 calls a second, 1.6% of calls waited for a timer, which is more than the p99 leaves out |
| Connections are checked in groups of 16, 3 ms apart | Not measured. On one grid, 1,000 keep-alives would take a front thread for milliseconds |
| A spare link is dialled once a second | Not measured. At the usual 20 ms, 1,000 clients would dial a dead node 50,000 times a second |
