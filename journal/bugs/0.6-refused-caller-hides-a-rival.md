# A refused caller kept a rival cluster out of the log

**Found by** `growth.ASecondClusterStopsAnsweringWhenTheFirstCalls`, which failed once on a crowded machine.

**How it showed.** A node answered nothing, since a node of another cluster called it a member, and said that its log would name that node. For two minutes the log had only a client's refusals.

**Cause.** All refused links shared one kind in the log that callers can't flood, which writes each kind once in 10 s. A client that kept dialling came first every time.

**Fix.** Refused nodes are a kind of their own.

**Test.** `server.ARefusedCallerDoesNotHideWhyANodeIsRefused`.
