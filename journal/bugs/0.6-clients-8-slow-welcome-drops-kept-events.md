# A slow network made the proxy drop all that it had kept

**Found by** the test of clients and libraries, on real processes.

**How it showed.** A proxy was cut off and kept 200 events. Its links came back with replies 1.5 s late, and it gave up all 200. The card read `ok` 0. Every clock was right.

**Cause.** The pool paired the clock in a node's welcome with the moment at which the welcome arrived, and took that for exact. So a late welcome showed the proxy's clock as ahead.

**Fix.** [Nodes now judge every stamp](../judging-stamps.md), and the readings are gone. A stamp is given up only when two nodes have refused it within 250 ms, which no delay can explain.

**Cost.** None beyond that of the rule.

**Tests.** `sim.RuleNodesStoreNoWrongStampAndGiveUpNoRightOne` delays requests and replies. `pool.ASlowWelcomeSaysNothingAgainstTheClock` covers the one welcome that is still read.
