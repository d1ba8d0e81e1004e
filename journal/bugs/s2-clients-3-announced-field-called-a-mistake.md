# s2-clients-3: after `features apply --no-wait`, a new field was called undeclared

**Found by** a tester on real processes: 48 and 58 of 60 events got 400 `unknown_field`, which callers drop.

**Cause.** The command returns while the new definitions are only announced. A caller confirmed a mistake against those in force, which replicas still answer for.

**Fix.** A request that the announced definitions allow is no mistake. It is probed again every 20 ms until they are in force, and is refused as `catching_up` if its time runs out.
`--no-wait` also leaves the map half a second to spread, as the command did without it. Having it wait for every shard would have made it hang while one is down. None of the script's 60 events gets 400.

**Cost.** That half second.

**Test.** `client.ANameThatTheShardsAreStillTakingInIsNoMistake` failed before.
