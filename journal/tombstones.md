# Tombstones in a sequence of their own

## The problem

The tombstones were a list in the cluster map's JSON and in every shard's state. Both are written and sent whole, and each holder indexed the list afresh, so a cluster took 8,000 in its life.
A privacy team with 20,000 requests a month, of four identifiers each, used them up in three days. It needs about a million a year, which are 20 MB.

## Options

| option | outcome |
| --- | --- |
| Let tombstones expire with the log | No: an old backup or import would bring the identifier back |
| A sequence that is independent of the map, with proofs and an order of its own | Not built. Proving a map current, changing it and resuming it after an accepted risk would each need a twin |
| A node takes a map only once it has its tombstones | Not built. A node that joins, or whose file is damaged, has to start without them anyway, and a map from an unknown member can't be answered |
| **The map names the sequence's end, by count and digest** | Chosen. Everything that orders maps orders erasures too |

So a map is taken at once, and may lack tombstones. A node with such a map declines writes. The latest batch travels with the map, so normally that state lasts no time.
A coordinator works with any number: its requests say how many it has, and a node checks the rows of one that is behind.

## What makes it cheap

- **Pages of 1,024, each with a digest.** A longer sequence shares all but its last page with the shorter. Two are compared by their pages' digests, which replaced
  a cache of the comparison between a shard's list and the map's.
- **One index for all sequences that descend from each other.** It leads to positions, and each reader checks those against its own pages. So it needs no copy, no lock and no removal, even where two part ways after an accepted risk.
  Its 256 parts grow at different loads. By arithmetic, with equal ones a fifth would grow in one batch.
- **Only full pages go into the file.** They are five blocks each, so a torn write can't touch an earlier one. The rest stays in the state, and a cluster with under 1,024 has no file.
- **A replica that starts from its leader's state** takes the pages from its own node's map. The message has only those that differ.

With a million, on a busy machine (`go test ./internal/model/event -bench Million`): adding one takes 27 µs, loading all 0.26 s, and asking about an identifier 135 ns, of which its keyed hash is about 40.

## What is left

- A shard's log and the control shard's only ever add tombstones. So after an accepted risk the control shard keeps those of its log as well as those of the node's map, where it used to take the map's alone.
- Every process that coordinates holds all of them, at about 45 bytes each, though a client needs only those within the retention.
- An export's note still lists all in one row.
- The sweep recounted the whole log, and a long list flagged everything, until [erasing by key](erasing-by-key.md).

## Flagging only the keys concerned

Until the sweep, a read looked for every tombstone's member in its key, and with more than 64 it gave up and flagged. At full size a sweep takes days, so 14 erasures a day flagged every `distinct` count for good.

Now a replica searches its log whenever 16 tombstones have gathered, and notes which keys have had their members. A read looks only for those of its own key, and for the few that haven't been searched for.
The search goes back only as far as an event can affect a `distinct` feature, and through the index, so its time doesn't grow with the sweep's.
It is handed to the counters only after the rows outside the runs have been counted anew, since the log may never have those with their identifiers.
The property test takes it as one more action. It passed 3,000 fresh seeds, and fails at seed 3 if the search notes nothing.

A long list still flags everything until its search ends. The index is no help there: 100,000 tombstones are 300,000 keys, whose false spans are all the spans.
Having the leader log 32 at a time, each after the last search, would flag nothing. It wasn't built, since by arithmetic the list would take half a day to come into effect.

On three busy nodes beside 15,000 events/s, `erase --from` took 100,000 cards in 9 to 16 s, and `distinct` counts were flagged for about that long. It doubled the tombstones whenever any of the cards was in use meanwhile.
A caller that knew 400 devices' cards got 26,800 `ok` values through it, all right. The load generator reported 35 as wrong, since it doesn't know of erasures. Those that were traced had an erased card.

## What a request pays for them

No benchmark state has a tombstone, and a real cluster soon has many. With any, `Family.Key` asks about each of a key's identifiers, wherever a key is worked out: for the ids, in the workers, in the stream and in the recompute.
That was the largest item in profiles of a node during a long erasure. By arithmetic from the 135 ns above, five keys on four passes cost up to 2.7 µs an event. That wasn't measured.
Asking once for each row, and keeping the answer with it, should save most of that. It isn't built, and the aged state should get two months of erasures first.
