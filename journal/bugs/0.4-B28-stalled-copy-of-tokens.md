# B28: a copy of `tokens` that stalled between two lines revoked the rest for good

**Found by** an [earlier test](s2-second-2-renamed-token-came-back.md), and listed since.

**Cause.** Two equal readings made a revocation last, and a stalled copy reads just like a file whose last lines were deleted.

**Fix.** The contents can't tell them apart, but the kernel can: the copy hasn't been closed. A node watches its credentials' folder with inotify. While a writer has the file open, the missing tokens are refused as before, but that isn't remembered.

A lease had been rejected, because only a file's owner may ask, and a refusal would end all remembering. A watch needs only the right to read, and without events the node remembers as it did.

**A trap.** Setting only a file's modification time is reported as a write, with no close after it. So a write counts only while the file is open.

**What stays.** A copy that is killed between two lines leaves just such a file, and a writer on another machine of a network file system isn't seen. Both refuse callers, and let nobody in.

**Cost.** One inotify descriptor for each node or proxy.

**Test.** `security.ACopyThatStallsBetweenItsLinesRevokesNothingForGood` was the expected failure.
