# overload-1: a node whose clock was 1 to 5 s behind still stamped events

**Found by** the test of overload and faults, on real processes.

**How it showed.** Five failed logins went through a node that was 4 s behind, just after a good one. They were stored before it, and the count since the last success read `ok` 0.

**Cause.** A node's replicas stop serving at 1 s, but its coordinators had a Go client's allowance of 5 s.

**Fix.** Four times a second a node looks whether a majority confirms its clock. If none does, it asks for the agreed time, as commands do. While it is a second off, it answers every call with `clock_skew`, and relays go to another node.

| option | why not |
| --- | --- |
| Have replicas allow nodes only 1 s | A call that has waited looks the same |
| Go by the node's own replicas alone | A node without seats has none. And one that is merely cut off would give no more `stale` values |

**What stays.** A step of the clock is noticed within about half a second, [now also without seats](0.4-promises-4-seatless-node-stamps-for-2s-after-a-clock-step.md). Calls meanwhile have the client's allowance.

**Cost.** One atomic load for each call. A node without seats asks the first shard's nodes every 2 s.

**Test.** `server.ANodeThatIsSecondsBehindStampsNoEvent` fails if the call is passed on. No Go test can move one process's clock, so only the find's script covers the whole node.
