# A joined node that lost its disk never came back, once the nodes in its `--join` had left

**Found by** the test of the core under faults.

**How it showed.** Three nodes joined through the founders, which were then replaced. One of the three was later emptied, and started with the same arguments, as the manual says. It logged "can't join the cluster yet" for as long as it ran, in three runs of three. If one founder stayed, it was back in seconds. Release 0.5 does the same.

**Cause.** `server.enroll` tries only the `--join` addresses, and the node listens only after that has succeeded. The members call a node that has lost its folder, but their calls can't reach it.

**Fix.** Once every `--join` address has failed, the node opens its port and reads the hellos of those who call. A hello now says where its dialer listens. The node asks that member for its map, and starts if the map lists it.
It hangs up on all callers meanwhile, and never sends the join token to an address that only a caller has named.

We passed over taking the map from the call itself, since that needs a running node to decode the frames.

**Cost.** One optional member in a hello, which release 0.6 ignores and doesn't send. So a member of this release must be the one to call.

**Test.** `server.AnEmptiedNodeFindsItsClusterThoughNoJoinAddressAnswers`, with and without TLS.
