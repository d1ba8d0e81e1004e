# One old record stalled a consumer whose nodes had all been replaced

**Found by** the test of Kafka, imports and exports.

**How it showed.** Its offsets never moved again, and it kept asking a removed node for the map.

**Cause.** Old records went through a sender that learnt of nodes only from its own requests, and made none until an old record came.

**Fix.** Before each load the sender takes the nodes of the live path's map.

**Cost.** None.

**Test.** `TestALoaderOutlastsAllTheNodesThatItBeganWith`.
