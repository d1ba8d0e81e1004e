# A node of release 0.6 joined an upgraded cluster, and stayed as a dead member

**Found by** the test of upgrades.

**How it showed.** After `upgrade finish`, a node of 0.6 was started with `--join`. It was added to the map, and then exited since it couldn't read that version. `status` showed it as down until it was removed.

**Cause.** The cluster refuses an earlier release's calls, but not on the routes that the manual documents, since any program may call those. A join is one of them.

**Fix.** A node's own join is refused too. Release 0.6 sends no header that names it, so we go by the parameter `onward`. Every node sends that with a join, and the manual's form has none.

**Cost.** The node doesn't exit. It logs the refusal and keeps asking.

**Test.** `admin.ACallerMustSpeakTheActiveVersionUnlessItsRouteIsPublic`. On real processes, release 0.6 stayed out of a finished cluster's map, and still joined one whose upgrade was unfinished.
