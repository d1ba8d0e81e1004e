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
- A node keeps to a detour until the usual address speaks or answers.
- A pool ends a link when the map changes its address.
- A node won't move to a host that its certificate lacks, if that has the former one. A certificate that names neither may be meant for a balancer's name.

| option | why not |
| --- | --- |
| Fall back on any address that a node is known by | Where `--peers` leads through proxies, a cut would be bypassed. So the map's is tried only until the given one has answered |
| Switch to the other address when a dial fails | With both failing, each dial would replace the links, and none would pause |
| Let a detour count as a second flag, so that the map follows | A paused successor would lose its address to the former machine |
| Have the Go client accept a certificate by the node's name | It needs its own verification in place of the caller's, and HTTP and gRPC callers would still be shut out |

**The first version let any node follow the address that a caller named**, so that the moved node could go first. Its tester broke that three ways in ten minutes (s3-moves-1, 3 and 4): whenever a successor was down, the machine that was given up took the seat,
which outdated the successor's disk, and a client that dialled then stayed there. We had seen that a test forbade this, and had changed the test to look at the map alone. That check is back, for nodes with `--peers`.

Those nodes now try only the map's address, which also serves the ones that the moved node never calls (s3-moves-2). Clients are offered only given addresses, and never a detour.
The certificate is checked again when the cluster's map arrives, for an empty node that started first (s3-moves-5).

**What is left.** The moved node can't go first. From one node's place, its call looks just like that of a machine that was given up.

**Cost.** One more member in the link's welcome.

**Tests.** In `growth`: `TheOthersAnswerWhileEachNodeRestartsForAChangeOfAddress`, `ANodeWhosePeersAreOutOfDateMisleadsNeitherClientsNorNewNodes` and `ANodeDoesNotMoveToWhereItsCertificateShutsCallersOut`, and one more case of `pool.APoolFollowsNodesThatMoveOrLeave`.
`AMachineThatWasGivenUpDoesNotTakeItsAddressBack` looked at a joined node's `status`, which now shows a detour. It reads that node's stored map, and a first node's `status`. `server`'s `addresses_test.go` has the rules of detours. The pool's case of the given addresses had two maps under one version, and now has an older one.
