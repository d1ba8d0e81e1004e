# A plain email was `ok` without the events of its other spellings

**How it showed.** Release 0.1 stored a login of `ａnn@example.com`, with a full-width letter, under its own hash. After the upgrade, `ann@example.com` read `ok` 0.

**Cause.** Only a request with an unusual spelling was flagged. A request in plain ASCII doesn't show which other spellings 0.1 has seen, and a hash can't be respelled.

**Fix.** Every feature that reads an email is `stale` until its window has passed the upgrade, as those that read a network already were. The value is still served.

**Cost.** After an upgrade from 0.1 or 0.2, or a restore of their exports, email features are flagged for one window. Most of those values are right.

**What stays.** `erase` finds such a hash only when it is given that spelling.

**Test.** `velocity.AnASCIIEmailIsStaleWhileItMayLackOtherSpellingsFromTheFirstRelease` was an expected failure.
