# clients-2, K62: a Go client kept an old map, old addresses and removed nodes

**Found by** an earlier tester (clients-2), the list of known bugs (K62), and a reader of `pool/lane.go`.

| how it showed | cause | fix |
| --- | --- | --- |
| `unknown_type` for a new type, 20 s after `apply` | an idle client asked one node for the map for as long as that link was up | it asks each node in turn. Over 16 nodes it still keeps to one, so as not to open every link |
| a node's new address was never used | the first welcome's addresses outranked every later map | dials alternate between the two |
| a cluster whose nodes had all moved was lost for good | `Addrs` served only in `Dial` | while half of the links fail, one of them is asked each second. Only a map of the same cluster is taken |
| removed nodes were dialled for ever | nothing ended a link | one that fails is dropped if the map lacks its node |

[Confirming mistakes with the cluster](clients-8-valid-events-called-mistakes.md) was in place first, and also fetches the map. So the script, which passes, doesn't show what taking turns adds, and no test fails without that alone.

**Test.** `pool.APoolFollowsNodesThatMoveOrLeave`, whose three cases each failed before.
