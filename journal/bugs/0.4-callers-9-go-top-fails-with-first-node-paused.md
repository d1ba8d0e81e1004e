# The Go client's Top failed while the first node was silent

**Found by** the test of callers: with that node paused, all six calls with a deadline of 8 s failed.

**Cause.** It asked the nodes in the map's order, and gave each 10 s.

**Fix.** It asks for `/healthz`, adding a node every 100 ms, and sends the real request to the first that answers. Racing the real request would have several nodes sample every shard, since each takes 2 s while one is silent.

**Cost.** One more connection for each call. **Test.** `client.TopWaitsForNoSilentNode`.
