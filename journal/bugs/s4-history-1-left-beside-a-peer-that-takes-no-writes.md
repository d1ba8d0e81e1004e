# s4-history-1: a replica left or stepped aside beside a peer that took no writes

**Found by** the tester who recorded histories, on real processes. The tester found the siblings by reading.

**How it showed.** One node of three was nearly full. Another found old damage in its log, and gave the log up 80 ms later. No write was stored until it had copied the log again: 4 s for a million events.
With the first node dead, which is the worse fault, the damaged one stayed and nothing failed.

**Cause.** "The others can do without me" was judged by whether they serve. A node with a full disk or a wrong clock serves, votes and saves its log, but refuses every write.
We had met this with a hung disk, and had mended that case alone, by what the peer has saved. A replica that is far behind stepped aside by the same test.

**Fix.** Both count only the peers that take writes. Beats said so already.

**Cost.** A damaged log waits for its repair until such a peer is mended or replaced, as it does beside a dead one.

**Tests.** `sim.ADamagedReplicaStaysBesideAPeerThatTakesNoWrites` and `AReplicaThatIsFarBehindStoresBesideAPeerThatTakesNoWrites` failed before, with both faults.

## The fix made two more waits

Its tester read that two damaged replicas would now both stay beside such a peer. With damaged runs, no write got values. With damaged logs, no node was ready. Both went by "a sound peer serves", which now also means that it takes writes.
`sim.TwoDamagedReplicasDoNotWaitForAPeerThatTakesNoWrites` and `DamagedLogsLeaveANodeReadyBesideAPeerThatTakesNoWrites` failed before.
We first tested the second with a full disk alone, and the next tester found no node ready beside a wrong clock (s4-last1-1). It now has both.
