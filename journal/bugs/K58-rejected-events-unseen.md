# K58: rejected events moved no metric and left no log line

**Found by** the list of known bugs.

**Cause.** Only replies from the cluster were observed, and a mistake has none.

**Fix.** HTTP and gRPC report each mistake, a batch's one by one, to `velocity_rejected_total{kind,code}`. The log names the code and the field, once in 10 s for each code. It leaves out the message, and any field that doesn't look like a name, as either might hold an identifier. A Go client's mistakes stay in its own process.

**Test.** `server.WhatCallersAndProxiesSend`.
