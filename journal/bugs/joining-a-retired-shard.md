# A starting replica joined a shard that had retired

**Seen** in one of 7,139 fresh seeds at `5ac97a4a`: `reshardrisks` 432878002. A node panicked, since the map no longer had the replica's shard.

**The cause.** `Node.arrange` removes replicas one at a time, after the map has changed. Removing one that was still opening let `trust.Folder` give its verdict.
Another replica had waited for that, and joined at once, in the middle of `arrange` and before its own removal.

| option | outcome |
| --- | --- |
| Stop the retired replicas before the map changes | Not built. The second would still join in the middle of `arrange`, and so would any other, the control shard's included |
| Remember a replica's placement when it is made | Not built. It hides this panic, and the replica would still speak for a shard that has gone |
| **Join in the loop's next turn** | Chosen. By then the replica has been closed, and does nothing |

That also covers the other place that removes replicas in a loop, `retireReplicas`. No replica now runs inside another's removal or opening.

**The test** is `sim.ANodeStartsWhileItsShardsRetire`. It holds one shard's opening until the map that retires it has come. It panicked before the fix.
