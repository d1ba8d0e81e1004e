# Two killed nodes of three

**Problem.** Since [K2](bugs/K2-folders-left-behind.md), a shard whose processes were all killed needs all of them back. Two with intact witnesses hold every acknowledged event, unless one has run from another folder meanwhile.
`status` gave the same warning for that as for lost disks, so an operator couldn't tell a harmless `accept-risk` from a harmful one.

| option | outcome |
| --- | --- |
| Accept the risk automatically | Not built. It founds the shard again, raises its incarnations, and in the control shard renews the map, all for a loss that hasn't happened |
| Rely on [homes](bugs/folders-left-behind.md) | Not built: only the absent node would know of two folders that were left |
| **Let restarted replicas confirm each other**, under `--folders-never-copied` | Chosen. It is the rule from before K2, logs nothing, and is one condition |

It is off by default, since no node can check the promise, and breaking it gives low `ok` counts. One node with the switch is enough to use it, since the other is then confirmed by a serving peer.
A rebooted node still has no proof, so a power cut needs every seat either way.

**Tests.** `sim.AKilledMajorityServesIfFoldersAreNeverCopied`, `sim.StatusSaysWhenTheOnlyRiskIsAnotherFolder` and the simulator's kind `uncopied3`.
