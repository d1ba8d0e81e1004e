# HTTP/2 dropped its last replies to a slow reader

**Found by** reading, and shown by the test: a caller that read nothing for 2.5 s after the last `GOAWAY` got a reset in place of the rest of its reply.

**Cause.** The connection closed a second after its last reply was queued. Waiting for its own buffer alone wouldn't do, since the kernel drops what it holds if the caller sends anything to a closed socket.

**Fix.** It stays until the other machine has acknowledged everything, or for 80 s. A stopping node still cuts it after 6 s. Only Linux says what its kernel holds.

**Cost.** A caller whose machine has gone can make a stop take those 6 s. **Test.** `h2.ACallerThatIsSlowToReadGetsItsLastReplies`.
