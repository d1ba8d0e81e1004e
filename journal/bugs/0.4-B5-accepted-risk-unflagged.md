# Counts that lacked lost events were `ok`

**Found by** the list of known bugs.

**How it showed.** After `accept-risk`, every value was `ok` at once.

**Cause.** Nothing recorded what a resumed shard might lack.

**Fix.** The map [records the loss](../flagging-a-loss.md), and values that it may touch are `stale`. A shard has it recorded again if the control shard loses that map. A lost erasure or change of features must still be repeated, and two sides that never meet can still both serve: [why](../what-an-accepted-risk-undoes.md).

**Cost.** A log entry every 10 s, and flags until the windows pass or an operator ends them.

**Tests.** `sim.ValuesAreStaleAfterAnAcceptedRiskUntilTheirWindowsHavePassed` and `sim.ALossOutlastsTheMapsThatRecordedIt` read `ok` 0 before.
