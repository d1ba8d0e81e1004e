# Between `demote` and `promote`, `erase` exited 0 in the region that wasn't promoted

**Found by** the test of the operator's tools, with backups that were run by hand. The active region went on counting the card until its next restore.

**Cause.** The command took a final backup to mean that no region takes events, and so waited for none. But either region may claim that backup, which lacks the tombstone. A test had pinned that belief.

**Fix.** A standby that has a final backup exits 1, and says to repeat the erasure after the promotion.
Our first fix let a demoted cluster that knew of no standby exit 0. The test of the upgrade showed that with backups which run one way, it knows of none and has one (upgrade-4).
Waiting can't help here, since a demoted cluster takes no word from its standbys.

**Test.** `admin.AnErasureFailsWhileTheRegionsAreBeingSwitched` replaces the case that expected success.
