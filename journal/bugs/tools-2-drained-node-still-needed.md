# tools-2: shards waited for a node that "can be stopped"

**Found** by a tester, once: all nodes rebooted just after "drained, and can be stopped", and shards then waited for the drained node.
Five such runs on real nodes didn't show it. The simulator does, if the new holder's beats are lost for a second.

**Cause.** The command went by the map, which records a move as soon as the new holder serves. The shard's log keeps the old holder as the seat's voter
until the leader has seen the new one serve. A resume calls every node that its replica's state or map names, and both reach the disk a little later still.

**Fix.** Each replica's status has `relies_on`: the nodes in its state and its node's map, as they are and as they are saved.
`drain`, `remove` and `replace` end only once no seat's holder that answers lists the node, and a majority of each shard that it held has answered.

**Sibling.** The map dropped a removed node as soon as it held nothing, so after such a reboot a shard would wait for a node that members refuse. Reports now name the leaving nodes that their shards rely on, and the map keeps those.
Ending a move only once its shard is settled looked simpler, but a shard with a vacancy never is. `control.ARemovedNodeStaysInTheMapWhileAShardMayNeedIt` holds the rule, and without it sees the node dropped before any report and while a shard relies on it. The outage itself was only reasoned.

**Cost.** The commands ask for the status, and waited for one more poll or so in three of eight runs. They also wait while a holder is counting an old part of its log that names the node.

**Tests.** `sim.AShardResumesWithoutAFormerHolderThatNoReplicaReliesOn` cuts all power at that moment. Going by the map alone, three of its four seeds wait for the former holder.
It passes without the saved states, so no test shows the need for those. `velocity.ANodeMayBeStoppedOnlyOnceNoReplicaReliesOnIt` has the commands.
