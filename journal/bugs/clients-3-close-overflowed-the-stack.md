# clients-3: closing a Go client killed the caller's process

**Found by** an earlier tester: a call that its `Done` starts again, as the manual allows, ended in `fatal error: stack overflow` after `Close`.

**Cause.** A closed queue refused each call on the stack of whoever started it, and the start returned nil. Nothing told `Done` to stop.

**Fix.** After `Close`, a start returns the new `ErrClosed`. It doesn't wrap `ErrRefused`, which invites a retry. A stopping node closes its pool and not the client over it, since gRPC would word a start's error as the caller's mistake.

**Cost.** An atomic load for each call.

**Test.** `pool.ACallThatRestartsItselfEndsAtClose`. The tester's script passes.
