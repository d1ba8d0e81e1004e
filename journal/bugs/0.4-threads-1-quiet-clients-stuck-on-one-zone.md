# Quiet clients whose links all led to a cut-off zone stored nothing

- **Found by** a test of 400 quiet clients on 30 nodes: some stored nothing for up to 15 s while one zone of three was cut off.
- **Cause.** A relay kept links to its first three nodes, which could share a zone, and did if the client named one. Nodes that answer `no_majority` aren't down, so no other was dialled.
- **Fix.** If the three share a zone, it keeps a fourth link, to the first node of another. Dialling only after a refusal would fail the calls that come meanwhile.
- **Cost.** One more idle link for each such client.
- **Test.** `TestACallerHasALinkBeyondItsZone`. The run on 30 nodes then passed alone, and failed on a crowded machine. Since [calls leave a node that flags](0.4-relays-1-short-deadlines-never-leave-a-cut-off-zone.md), it has passed its one run, on four cores.

## The failures on a starved machine

Later, 61 clients stored nothing for up to 9 s with the zone silent. We starved that scene with busy loops, and put an HTTP caller on each sound node.

| cores | zone | the clients' longest failure | the HTTP callers' |
| --- | --- | --- | --- |
| four for all, with 80 loops | sound | 19 s | not run |
| four for all, with 24 loops | killed | 12 s | none |
| the same, twice | silent | 32 and 28 s | none |
| three with 24 loops, and one for the clients | silent | none | none |
| the same, with 40 loops | silent | one call, for 14 of 400 | none |

So it was the script's one process of 400 clients that starved. It got 0.18 of a core, spent a third of that on dialling, and ended calls up to 14 s past their deadlines. We had suspected the nodes' admission, and the relay's choice of node.

**One real flaw** came from reading that choice. A client whose answers take over half its timeout can't hedge, and lost one call to each of its three links to a silent zone.
Now a call that fails by a node's silence makes the other nodes of its zone pass a trial first, unless they have been heard since. Always hedging by half the timeout would instead double quiet callers' load on a slow cluster.
The cost is a call or two across zones after such a failure. `relay.ACallerWithNoTimeToHedgeLosesOneCallToASilentZone` lost three before.
With only one zone that first put the sound nodes behind the silent one, so it needs a link beyond: `relay.WithOneZoneAFailedCallPutsOnlyItsOwnNodeLast`.
