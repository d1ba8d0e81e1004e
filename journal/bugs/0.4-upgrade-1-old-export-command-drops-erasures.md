# 0.3's export of an upgraded cluster had no erasures

**Found by** the test of upgrades.

**How it showed.** It exited 0, and an erased card came back in a cluster that was restored from it.

**Cause.** That command takes the tombstones from the map's JSON, which no longer has them, and the route checked no version.

**Fix.** A node refuses a request for events that lacks the parameter `arrived`, which 0.4 and later always send.

**Cost.** None.

**Test.** `TestAnExportBy03IsRefused`.
