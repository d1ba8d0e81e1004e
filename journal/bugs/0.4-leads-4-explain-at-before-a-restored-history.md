# leads-4: `explain --at` said 0 for a time before a restored history

**Found by** the test of leads from reading the code, on real processes.

**How it showed.** Three days after five events, a new standby was promoted. It explained their time as `ok` 0.

**Cause.** A window counted as expired only if the cluster's own log had dropped entries, and a restored log begins at 1.

**Fix.** A restore notes before when events have expired, as an import does, and `explain --at` refuses a window that starts earlier. A cluster that 0.4 restored has no such note, and [goes by its gap](0.4-tools-1-retired-shard-takes-its-expiry-along.md).

**Cost.** The note is for every key, so it also refuses some that lost nothing. Refusing at any gap was tried first. That would refuse nearly every earlier time after `import --complete`, which moves a gap only to the window's start.

**Test.** `admin.APastWindowIsRefusedIfItsEventsExpiredBeforeARestore` failed before the fix.
