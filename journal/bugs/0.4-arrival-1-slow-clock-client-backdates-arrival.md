# A busy client with a slow clock dated its events' arrival too early

**Found by** the test of [the stamp on live events](0.4-data-12-backtest-of-export-sees-later-outcomes.md); no release had it.

**How it showed.** A client that was 4 s behind recorded ten declines, 3 s after their payments. `explain --at` and a backtest gave all ten payments a decline that they never saw.

**Cause.** A busy client coordinates its own calls, and so stamped them by its own clock. Replicas allow 5 s, since they can't tell a slow clock from a call that has waited.

**Fix.** A node's welcome has its clock. The client carries that forward by its monotonic clock, so it sees a step of its own at once. While it is over a second behind, it relays its calls, which a node dates.
It reads a node's clock again each minute, or every 5 s while it is behind. It now [goes by three nodes](0.4-one-fast-clock-made-clients-relay.md).

**Weighed, and not built.**

- Replicas correct the stamp. Each would have another clock, and they must hold the same frame.
- The client corrects its `as_of`. If all clocks were then set back, it would be ahead, and be refused until its next reading. Relaying is right whichever clock is wrong.
- Doubting a stamp that is long before its entry. An event that waited for a leader looks the same.

**Cost.** Such a client has only a quiet client's throughput. Each client with the secret makes one more handshake a minute.
A client whose monotonic clock stood still too, as in a paused virtual machine, finds out only at its next reading.

**Test.** `pool.ABusyClientRelaysWhileItsClockIsBehind`. The find's script now gives 0 for all ten.
