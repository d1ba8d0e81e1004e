# An open pipe stopped once its first nodes were replaced

**Found by** the test of callers.

**How it showed.** It exited 1 beside a healthy cluster.

**Cause.** Its sender learnt of nodes only at the start and the end.

**Fix.** It learns of them with each batch, and every ten seconds while idle.

**Cost.** Those requests.

**Test.** `TestAnOpenPipeOutlastsAllItsFirstNodes`, with a busy pipe and an idle one.
