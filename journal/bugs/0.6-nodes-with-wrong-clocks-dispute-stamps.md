# Two nodes with wrong clocks made a proxy give up right stamps

**Found by** a reading of the changes to stamps. We repeated it in the relay's own tests, and not on real processes.

**How it showed.** Nodes that knew their own clocks to be wrong refused a relayed event, and its right stamp counted as proved wrong.

**Cause.** Such a node refuses every relayed call with the same code as a wrong stamp, and two of those are the proof.

**Fix.** It tells a stamped call that it isn't serving.

**Cost.** If no other node takes that event, its reason is `catching_up`. Other calls still get `clock_skew`. Nodes of 0.6 answer as before.

**Test.** `relay.NodesThatKnowTheirOwnClocksToBeWrongDisputeNoStamp`.
