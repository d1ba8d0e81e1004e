# A new member of the definitions split a cluster of two releases

**Found** by the test of 0.5's fixes; no release had it. After an import with one expired row, a node that went back to 0.4 was refused by its peers, as having other settings.

**Cause.** [The fix for replays of expired events](0.4-rules-4-new-feature-counts-replay.md) gave the definitions two members. Release 0.4 drops those, and peers compare a digest of the definitions as they encode them.

**Fix.** The digest leaves the two out. Waiting for `upgrade finish` would also have worked, but what expired until then would never be noted.
A node of 0.4 that leads the control shard still drops the members, and the cluster then knows only what 0.4 does.

**Test.** `growth.TheLastReleaseIsUpgradedOneNodeAtATimeAndCanGoBack` now imports such a row before it goes back.
