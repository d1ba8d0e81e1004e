# An erasure's preview counted an event twice

**Found by** `velocity.ALongListIsErasedWholeOrNotAtAll`, which once previewed 3 events for 2 on a loaded machine.

**Cause.** The preview counted rows, and a home shard logs an event again if another delivers it, as after a late confirmation. That is by reading: we didn't repeat the failure.

**Fix.** A search remembers up to 65,536 calls, and counts each once. That costs about 1 MiB while it runs.

**Test.** `inspect.ACallThatWasDeliveredToItsOwnHomeIsSightedOnce`.
