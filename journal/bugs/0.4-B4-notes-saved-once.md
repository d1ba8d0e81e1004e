# A doubt that couldn't be saved was forgotten

**Found by** reading the code. After a restart, counts that had differed from a peer's were served as `ok`.

**Cause.** The notes `doubted`, `views.wrong` and `log.wrong` were tried once. [`lost`](0.4-disk-2-full-disk-forgets-older-folder.md) and `homes` had the same mistake.

**Fix.** Each is [tried again](../small-files.md) for as long as it applies, and a doubt is noted again when the files reopen. `homes` is gone. There is no cost.

**Left.** A restart before the disk has taken even an empty file still forgets the doubt, until the next comparison.

**Test.** `sim.ADoubtIsSavedOnceThereIsRoom` failed before.
