# members-3: an emptied node took its id from its place in `--peers`

**Found by** an earlier tester on real processes: the node ran as another, refused every link, and the cluster stayed down.

**Cause.** The guess was stored as the folder's identity. Only a wrong number of shards made the node start over.

**Fix.** The node compares its name, id and shards with the first real map that it gets, and starts over from that map if any differs. A folder that was only ever used under the guess is emptied for that.
The map now comes with [the members' calls](K3-second-cluster.md), so the loop that asked the peers once a second is gone.

**Test.** `growth.AnEmptiedNodeGetsItsIDByItsName`.
