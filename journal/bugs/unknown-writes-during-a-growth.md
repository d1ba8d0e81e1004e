# Half of the writes were unknown during a growth

**Seen** once, on 5bae0112. Three nodes went from one shard to four at 400 requests a second, with no fault in force. Calls failed for 12.5 s, and 1,600 writes were `unknown`.

**The machine's disk had stalled, most likely.** We didn't record the disk, so this is inferred.

- Some answers said `disk`. On a disk with room, that means that a sync of the write-ahead log has taken over a second. No other run of that half hour had any.
- An unrelated cluster was being timed on other cores of the same machine, with aged state at the peak. Its p99 was 1 to 4.6 s for 18 s, and mostly a few ms before and after.
  Counting back from the end of its log, that began about 5 s before the growth's trouble, and **ended within two seconds of it**.
- A like growth writes 1.5 MB/s on each node, which is too little to have caused it.

Two more runs had the same schedule's seed, one of them on the same build. They grew from two shards to three and to four, and neither growth repeated it. Nothing was changed.

**A wrong guess** was that rows had multiplied in the shrinks before, and swamped the takers. They do cost a node about 200 µs an event, but those later growths paid that too.

**Starved cores do something like it.** During one of those runs we started 60 other nodes on the same 17 cores, and the load average passed 130. Each node got 15% to 20% of a core, where it had used 30% to 40%.
Three shards were becoming two, and nearly every write was `unknown` for 30 s. It ended about 5 s after the other nodes had gone.
We didn't run that without a move, so we don't know the move's share. It [never slows below its first rate](../resharding.md#a-giver-that-couldnt-gain).
