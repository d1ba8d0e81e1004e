# A running import swapped fields after a rollback

**Found** by the test of [the same fix for clients](0.4-clients-5-proxy-swaps-values-after-a-rollback.md). All nodes went back past a `features apply`, and another file was applied. An open pipe then stored rows with two fields swapped, or as another type, and exited 0.

**Cause.** A chunk named only the version of its definitions, which the cluster had issued again.

**Fix.** A chunk has a digest of its sender's fields and types, which the node compares with as many of its own. The map's stamp wouldn't do, since a chunk may wait through many maps.
An import also looks at the definitions for each batch now, so only a batch that spans the rollback is refused.

**Left.** Rows that were acknowledged before the rollback go with it, like any other event, and the import can't tell.

**Test.** `transfer.AChunkIsRefusedIfItsNumbersMeantOtherNamesToItsSender`.
