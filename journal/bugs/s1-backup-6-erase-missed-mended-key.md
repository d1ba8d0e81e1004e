# s1-backup-6: an erasure missed a key that an earlier release had mended

**Found by** a tester of the fixes to gaps and backups.

**How it showed.** After an upgrade, erasing `"M\xfcller\/7"` succeeded, and the export still had the card's hash. Before the upgrade the same call took it.

**Cause.** Earlier releases put U+FFFD for the stray bytes of a string with an escape, and hashed the number `-0` as written. An erasure added the former hash only for emails, and not as mended.

**Fix.** It also takes the former hash of such a key or email. Refusing would have left no way to erase it.

**Cost.** The former hash is shared with keys that differ only in their stray bytes, and with the key that has U+FFFD there or is the string `"-0"`. They lose their events too, as they did in those releases.
So a key's former hash is taken only in a cluster that may have events from one.

**Test.** `velocity.AKeyThatEarlierReleasesHashedOtherwiseCanBeErased`.
