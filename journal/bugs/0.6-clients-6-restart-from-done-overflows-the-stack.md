# A call that was started from `Done` overflowed the stack

**Found by** a reading of the design, and then the test of clients and libraries, on real processes.

**How it showed.** A program kept one call in flight by starting the next from `Done`. Its clock stepped back, and it died with a stack of 1 GB.

**Cause.** `Pool.Submit` refused the call on the spot, and so ran `Done` inside the start. A provisional map, a closed queue, a closed lane and a node's wrong clock did the same.

**Fix.** All of those go through `pool.Refuse`, which ends each call on a goroutine of its own. We had planned a queue with one goroutine to drain it, but Go's run queue is just that, and needs no code. A caller that flushes the queue may still end calls itself, which was already bounded to eight deep.

**Cost.** A goroutine for each such refusal. Refusals for overload don't take this way.

**Tests.** `pool.ARefusedCallMayStartAgainFromDoneForEver` was 1,000 frames deep without the fix.
