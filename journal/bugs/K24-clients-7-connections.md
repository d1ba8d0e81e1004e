# K24, clients-7: callers' connections shut out storage and other nodes

**Found by** the list of known bugs (K24: with 1,024 descriptors, idle connections had 1,700 of 1,750 events refused) and an earlier tester (clients-7: without TLS, a restarted node's links were refused by full peers).

**Causes.** The limit of 16,384 ignored the process's own. Connections without a token could fill it. Only a certificate exempted a node's link. A link that stalled in its handshake counted nowhere.

**Fix.** `server/places.go` keeps connections within half of the descriptors. When it is full, the oldest connection that has shown no good token gives way, and likewise the oldest silent one. Without TLS, a link that names its node is exempt. Under TLS, so are nodes' HTTP calls.

**Cost.** 16,384 connections need a limit of 40,960 descriptors and 2 GiB of `--memory`.

**Tests.** `server.IdleStrangersTakeNeitherDescriptorsNorCallersPlaces`, `server.WithoutTLSAFullNodeStillTakesNodesLinks`. On the old code the second fails already in filling the node. The script of clients-7 expects 16,000 connections on nodes of 384 MiB; with that check lowered, the nodes fill at 3,072 and 20 of 20 events are stored.
