# A damaged log waits beside a serving majority

**Found by** the simulator's seed 102002980 of `3seats`.

**How it shows.** Two seconds after a shard's resume, one node loses power and has a byte of its log flipped. The other two serve, but a minute later it still waits for them to send the damaged entries. No answer is wrong.

**Cause.** The damaged file's last entry was uncommitted, as far as that replica had saved. A file is written again only once all its entries are committed, so the mend answered "call again", and each such call counted as progress.
But the damage had stopped the replay, and a replica learns of commits only after that. So the mend waited for the replay, and the replay for the mend.

**A wrong guess.** We suspected the count of peers that are present, since the status asked for absent nodes. A trace showed both peers present, and the entry fetched within 150 ms.

| option | outcome |
| --- | --- |
| Write the file again with its uncommitted entries | Not built. Sealing, packing and rewriting all assume that only committed entries are in a sealed file |
| Raise the saved commit on a peer's word | Not built. The log's time and state are saved with it, and the replica has yet to work those out |
| Give the log up at once | Not built. It may be the last copy while a peer is away |
| **Count the wait as no progress** | Chosen. The usual rule then applies: once a majority is present, the replica keeps the log aside and copies a peer's |

**Cost.** Such a replica copies the whole log, where one file would have done.

**Test.** `sim.AReplayGivesUpADamagedFileThatEndsInAnUncommittedEntry` failed before, and the seed passes. Its first version passed without the fix: opening a log starts a new file, so the uncommitted entry wasn't in the damaged one. It wasn't staged on real nodes.
