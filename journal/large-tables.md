# Costs that grow with a node's state

A profile of [the deep state](deep-state.md) showed costs that a young node lacks. None of these changes was timed on real nodes.

## The sweep for expired records

**Problem.** It read every resident record each ten minutes, with a cache miss for each. With 207 million keys that took 0.36 µs an event.

| option | outcome |
| --- | --- |
| In a large table, read the keys that have credit only every six hours | A prototype gained 0.4 µs, together with the burst below. Passed over: a member that was seen twice has credit too, and would stay for six hours in place of ten minutes |
| **A bit in the slot for a record with over six hours left** | Chosen. Such a record is read once in six hours, so still before it expires. It needs no threshold of size, and also spares keys that were seen once |

By arithmetic, a key with a window of 30 days is now read a 36th as often. The bit comes from the slot's tag, which has 28 bits left. Records of a dropped group may stay for six hours, unless they are evicted.

**Wrong guess.** We first read those records in every 36th round. A quiet node's rounds are slow, and `counters.EveryWindowEdgeAndExpiryOver66Days` found records left over. The turns now go by the log's time.

## The tombstones' filter

**Problem.** It had 128 KiB, however many tombstones there were. An event has ten marks, so at 400,000 nearly every event was sought in the tables.

**Choice.** It doubles to keep 25 bits for each tombstone, and is filled again from the tables when it does.

| tombstones | ns a row, before | after |
| --- | --- | --- |
| 400 | 187, 196, 195 | 176, 183, 197 |
| 40,000 | 189, 218, 210 | 178, 223, 199 |
| 400,000 | 1,100, 1,235, 1,240 | 277, 419, 256 |
| 4 million | 1,963, 2,661, 2,666 | 650, 537, 682 |

That is `go test ./internal/model/event -run none -bench AgainstTombstones`, in turn, on a crowded machine. The benchmark's states have 40,000, and so gain nothing.

## Chunks' headers in a burst: no gain

Finding a record's chunk had 3% of a node's samples, apart from polling. So we fetched the chunks' headers in a burst of their own (95cab127).
One process did random look-ups both ways, in 400 alternating rounds, on a heap of 6 GB. In groups of 8 keys the median went from 205 to 221 ns, and in groups of 48 from 184 to 186. It was removed.
That test may keep the headers in cache better than a busy node does.
