# s3-operator-4: erasures at once still grew the control log quadratically

**Found by** a tester of the operator's tools. 400 erasures, 40 at a time, took a control log from 4 MiB to 127 or more. With 100 callers, about half got 503.

**Cause.** Every waiting call proposed its own next map ten times a second, and one could win each version. A loser's tombstones didn't begin with the winner's, so [its entry](K25-K26-K53-the-size-of-the-map.md) wasn't abridged.

**Fix.** An entry leaves out whatever start the two lists share. A node's calls take turns to propose, and each goes on as soon as the map has changed, where it slept for 100 ms. The tester's script now ends at 17 MiB.

**Cost.** A change of the map waits behind the node's earlier ones, within its own 3 s.

**Tests.** `rollout.AMapThatHasLostToAnotherIsAbridgedToo` and `velocity.ErasuresAtOnceDoNotEachProposeForEveryMap` failed before. In the second, 60 callers stored 34 erasures with 1,258 entries.
