# `explain` stated a reply that was never served, after earlier events were restored

**Found by** the test of the operator's tools, on 0.6.

**How it showed.** A promoted region served `ok` 1. It then restored three earlier events of that card, and `explain` said that the reply "can have had no other value than 4".

**Cause.** A restored event keeps its arrival at the source. The check for overlapping events went by that, and not by when this cluster logged it.

**Fix.** Every event is taken to have been on its way until it was logged. An event that is there only as a carried copy is judged likewise, once all shards have answered.

**Cost.** A reply is also no longer stated if an event of its window was handed on by a retiring shard afterwards, though the key had it in time.

**Test.** `inspect.NoReplyIsStatedIfAnEarlierEventWasRestoredAfterIt`.
