# clients-2: a revoked token lasted up to 3 s on an open link

**Found by** the test of clients, on real processes.

**How it showed.** Through a proxy, events were stored up to 2.9 s after their token's line was deleted. The manual promises 2 s.

**Cause.** A node takes up to 2 s to revoke, and a link looked its token up only once a second.

**Fix.** A link looks it up whenever the node's table of tokens or its map is another than at the last request.

**Cost.** None: comparing a pointer takes the place of reading the clock.

**Test.** `server.AnOpenLinkLosesItsTokenAsSoonAsTheNodeDoes` failed before.

**The script's crash.** On a starved machine it once ended with "Remote end closed connection without response". It gives up if nothing is stored within a second or two, and then kills the proxies under its own senders.
Pausing the nodes for that second gives the same last line, so this is the likely cause, though that run's log is gone. Run again, it passed all 16 revocations.
