# After an outage, quiet clients kept a link to every node

**Found by** the test on separate machines.

**How it showed.** After a power cut each client went from 4 sockets to 19, and stayed there. With a small limit on connections, new callers were refused for good.

**Cause.** While nodes are down the relay walks on through all of them, and nothing closed a link.

**Fix.** Four times a second, the relay gives up the links that come after enough others which are up and don't flag. One that is down goes at once, and one that is up after 3 s. A gateway that is down keeps its link while the caller has gathered, or the caller would forget that it is down and choose it again.

**Cost.** A caller that needs such a link again pays for a handshake. A client that has once been busy still keeps its direct links.

**Tests.** `relay.AfterAnyOutageARelayHasTheLinksThatItHadBefore`, through 200 random outages.
