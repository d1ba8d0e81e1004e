# A busy client with a slow clock backdates its events' arrival

**Found** by the test of the stamp that says when a live event arrived. Release 0.4 doesn't have it. **Open.** Live counts aren't affected.

A Go client that coordinated its own calls was 4 s behind. `explain --at` and a backtest then showed ten of ten payments a decline that came 3 s later, in 3 runs of 3.

**Cause.** The stamp is the coordinator's `as_of`, and a client's clock may be 5 s behind. The stamp stays, since the bug that it ends took only plain use.

**To try.** Have a client leave the stamp out when it can tell that it is over a second behind the nodes.

**Also seen.** Through a proxy, 61 of 12,832 events arrived up to 70 ms before their reply's `as_of` while nodes paused, probably because they were sent to a second node.

**Test.** None yet.
