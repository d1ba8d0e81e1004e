# The same overflow came when a client replaced its pool

**Found by** a test of the leads that earlier reading had left, on real processes.

**How it showed.** A program that started calls from `Done` missed 36 maps, and died of a stack overflow.

**Cause.** The old pool was closed before its successor began, and refused each call on its starter's stack.

**Fix.** [The same as for a clock's step](0.6-clients-6-restart-from-done-overflows-the-stack.md).

**Cost.** A client that has missed over 32 maps still starts a new pool, since it can't know whether its fields' numbers hold. Its calls are flagged for a second or two.

**Tests.** `pool.ARefusedCallMayStartAgainFromDoneForEver` was 1,000 frames deep without the fix.
