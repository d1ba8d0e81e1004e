# `explain --event` on an id with many large copies takes a node past its `--memory`

**Still open.** No fix was tried, since lost data and wrong answers came first.

**Found by** the test of guards, in release 0.6.

**How it showed.** One id had 3,000 copies, each with 60 labels of 1,024 bytes. The reply had 177 MiB, and the node went from about 170 MiB to 990.

**Cause.** The limit counts copies and not bytes, and this query claims none of the room that other explanations share. Each copy is held several times on its way to the reply.

**Left to try.** Refuse past a number of bytes, and claim that room.

**Test.** `sim.KnownBugAnEventsExplanationHoldsAllItsCopiesWhateverTheirSize`, which is expected to fail. It counts the bytes of one shard's answer.
