# A cut-off node said that no key was busy, and the Go client asked it

**Found by** reading [the fix for a silent node](0.4-callers-9-go-top-fails-with-first-node-paused.md).

**Cause.** If no leader answers, followers are asked, and a cut-off node is one. Its log stands still, so it gave no keys and no missing shard. The Go client took the first node that was alive.

**Fix.** A replica that sees no majority doesn't answer, so its shard is listed as missing. The Go client takes the first node that is ready, which also works with 0.4's nodes, and an unready one only if it finds none.

**Cost.** With no ready node and a silent one, `Top` takes 2 s longer to choose.

**Tests.** `server.ACutOffNodeDoesNotSayThatNoKeyIsBusy`, on real processes, and `client.TopAsksAnUnreadyNodeOnlyIfNoneIsReady` fail without their fixes.
