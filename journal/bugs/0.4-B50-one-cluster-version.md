# B50: no second cluster version had ever run

**Found** by reading. Release 0.4 promised a rolling upgrade with a way back, but its table of formats had one row, and only a patched stand-in for a next release was tested.

**Fix.** Cluster version 2 and link 9 are those of 0.5. Whatever 0.4 would misread is written only once the map's `active` is 2.
Formats that didn't change are the same in both rows, so their writers still ask for no version.

Adding the row showed a second flaw. `init` founded a cluster at the older version, and raised it in a second call. An `init` that was interrupted between the two, or that of 0.4, left a new cluster
without the fixes that wait for version 2. The first map now has the newest version that all the founders speak. `server.SIGTERMLetsARequestInProgressFinish` showed the second call in a new node's log.

**Test.** `growth.TheLastReleaseIsUpgradedOneNodeAtATimeAndCanGoBack` builds 0.4 from the repository's history. Under load from that release's Go client it goes forward, back and forward, with
reshardings, erasures and audits between, and finishes. In its first run all 12,161 checked answers were right and `ok`.
