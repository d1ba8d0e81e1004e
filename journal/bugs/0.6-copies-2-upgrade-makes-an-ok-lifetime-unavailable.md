# The upgrade flagged a lifetime whose gap the windows had passed

**Found by** the test of copies. No release had it. It is [upgrade-3](0.6-upgrade-3-upgrade-flags-a-whole-lifetime.md) by another way in, and that file has the cause, the fix and the test.
