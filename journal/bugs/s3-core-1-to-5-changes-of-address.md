# s3-core-1 to 5: a change of address left callers and nodes behind

**Found by** a tester of the core, on real processes. None gave a wrong value. Each left a cluster that looked healthy, and that one more fault took down for some callers.

| | how it showed | cause |
| --- | --- | --- |
| 1 | A Go client that dialled during the restarts never reached the moved node | A node welcomed it with the new map's version and its own outdated `--peers`, so one version named two maps |
| 2 | A joined node stored such a map, and a third of its callers' writes failed at the next fault | The same |
| 3 | Clients and joined nodes' callers stayed with a machine that was given up | Nothing ended a coordinator's link that was still up |
| 4 | Under TLS no Go client could reach the moved node | Peers don't check a certificate's host, and callers do |
| 5 | Restarting the nodes in plain order was an outage | A node with `--peers` tried no other address, so two ready nodes were cut from each other |

There were three separate layers over the map's addresses: the view, [detours](late-1-moved-during-a-full-stop.md) for peers' links alone, and a pool's first welcome. This was the fourth round of finds in them.

**Fix.** One type, `addresses`, says where a node finds another. The view is made from it, and peers' links, the node's own callers and its admin calls all follow the view.

- Only the logged map is handed on. A welcome names the node's other addresses separately, and a client tries both.
- An address in `--peers` that the map had too at the start is forgotten, so a node that has yet to be restarted follows the map.
- Any node takes a detour, and keeps to it until the usual address speaks or answers.
- A pool ends a link when the map changes its address.
- A node won't move to a host that its certificate lacks, if that has the former one. A certificate that names neither may be meant for a balancer's name.

| option | why not |
| --- | --- |
| Fall back on any address that a node is known by | Where `--peers` leads through proxies, a cut would be bypassed. So an address that the node gave when it answered at the usual one is no detour |
| Switch to the other address when a dial fails | With both failing, each dial would replace the links, and none would pause |
| Let a detour count as a second flag, so that the map follows | A paused successor would lose its address to the former machine |
| Have the Go client accept a certificate by the node's name | It needs its own verification in place of the caller's, and HTTP and gRPC callers would still be shut out |

**What is left.** If the moved node goes first, the map waits for a second node's flag. A running Go client then has one replica while that node restarts, until its search finds the address, in about a second.

**Cost.** Two members in the link's welcome. While its successor can't be reached, a former machine that still runs now serves the seat for all nodes, and not only for those that joined.

**Tests.** In `growth`: `TheOthersAnswerWhileEachNodeRestartsForAChangeOfAddress`, `ANodeWhosePeersAreOutOfDateMisleadsNeitherClientsNorNewNodes` and `ANodeDoesNotMoveToWhereItsCertificateShutsCallersOut`, and one more case of `pool.APoolFollowsNodesThatMoveOrLeave`.
`AMachineThatWasGivenUpDoesNotTakeItsAddressBack` looked at `status`, which now shows a detour, and so reads the stored map. The pool's case of the given addresses had two maps under one version, and now has an older one.
