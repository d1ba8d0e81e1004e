# `explain --event` on an id with many large copies takes a node past its `--memory`

**Found by** the test of guards, in release 0.6.

**How it showed.** One id had 3,000 copies, each with 60 labels of 1,024 bytes. The reply had 177 MiB, and the node went from about 170 MiB to 990.

**Cause.** The limit counts copies and not bytes, and this query claims none of the room that other explanations share. Each copy is held several times on its way to the reply.

**Fix.** The shard's search and the node that gathers the answers both claim the room that other explanations share. A copy counts as eight times its bytes. Past the room, the request is refused, and the refusal names `--memory`.

**Cost.** A node of 256 MiB lists about 5 MB of copies. `--fields` has pages, so a smaller `--limit` gets past that. For `--event` it takes an export, or a node with more memory.

**Test.** `sim.AnEventsExplanationKeepsToItsRoomWhateverTheSizeOfItsCopies`.
