# Who says that a cluster is new

**Problem.** Three machines that lose their local disks together start with the same flags and the same empty folders as on their first day. They founded a cluster, and a card with five events read `ok` 0.
`growth.KnownBugEmptiedFirstNodesCountFromZeroUntilAMemberCalls` showed it with later members that were down. With no later members there was nothing that could ever have noticed.

| option | result |
| --- | --- |
| Listen for 400 ms, and hear from every node of `--peers` (0.3) | Helps only if a later member is up and can call. It is a guess, and no wait makes it a proof |
| A flag such as `--new-cluster` | Flags stay in unit files and charts, so it would be there on the bad day too |
| A Helm hook on install | `helm template`, which GitOps tools use, renders every time as an install |
| A command, `velocity init`, whose permission lives in memory | Chosen. Nothing that restarts a node can repeat it |

**How it works.** The node that is asked calls every node of its first map. It allows the founding only if all answer, none has anything of a cluster in its folder, and all have the same settings.
The permission is void once the node has a cluster's id, and is lost at a restart. The command repeats the step until the map says `Founded`, so a node that restarts meanwhile does no harm.

**What went.** The 400 ms, the set of senders that had been heard, and the reports to every control seat that fed it.

**Two siblings, found on the way.**

- Shards took events as soon as each had started, but could start again from empty disks until the map said `Founded`. That was a few hundred milliseconds, or for ever if one shard's nodes were down.
  Nodes now take no request and no import before `Founded`. This one was read from the code, and not staged.
- A node that started second took the first one's settings, and a restarted one kept those in its folder. That was harmless while founding took a moment. Now an operator can see a mistake, correct
  `--features`, restart and run `init`, and would have got the old file. The test of unequal settings found it: `init` succeeded where it should have refused. Settings now count until a folder has belonged to a cluster.

**What stays.** `init` on emptied nodes, while the other members are down, still makes a second cluster. That is now an operator's act, and the second cluster still stops answering when a member calls.

**Cost.** One more step for a new cluster. `velocity dev` does it while its folder has the mark `unfounded`, so a first run that was interrupted still ends in a cluster, and emptied nodes in an old folder don't.

**Disks lost during `init`.** With two folders emptied 0.15 or 0.3 s in, `init` waited until its timeout. The third node's log had begun, so the shard counted as one that had lost its majority.
Starting it again by itself isn't safe: the lost two may have ended the founding and taken events. `accept-risk` can't work before the cluster has an id. So `init` now fails after 3 s, and says to empty all the folders.
`growth.InitEndsThoughDisksAreLostMeanwhile` failed before.
