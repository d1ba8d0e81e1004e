# Over a slow link an import cancelled its own uploads

**Found by** the test of callers. At 20 Mbit/s, an import of 164 MiB sent over 300 MiB, loaded 2%, and failed.

**Cause.** The sender's watchdog of 8 s ran during the upload, and 36 uploads share the link.

**Fix.** A node answers 102 each second while a chunk's bytes arrive, and extends its own deadlines. The sender takes that for a sign of life. Watching the sender's own writes was rejected, since a tunnel's buffers can take a whole chunk at once.

**Cost.** Both the command and the node need this release.

**Tests.** `transfer.AnUploadMayTakeLongerThanANodeMayBeSilent` failed before. The finder's script now loads everything in 72 s, with 167 MiB sent.
