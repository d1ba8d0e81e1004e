# Erasure

**Partly superseded** by [erasing by key](erasing-by-key.md), which counts no log again.

**Problem.** An identifier's hash is in the write-ahead log, in the log of every shard that one of its events touched (as a key, as a
distinct member, or in the whole event on its home shard), and in those shards' views. No shard knows which others have it.

**What other keys keep.** Three options were weighed, and only the last was built.

| option | why not |
| --- | --- |
| Delete the events | A fraudster's erasure would lower the device's and the IP's counts. Slim rows don't name the card, so other shards couldn't find them |
| Put a stand-in in the hash's place | Distinct counts would stay, but the history stays linked, and the tombstone would have to lead to the stand-in |
| Drop the field | Chosen. Every figure is again a plain recount of the log, so audit, export and the SQL recount need no special case |

**Reading zero at once.** Removing one key from three views would have meant a delete in each, in a store built on never deleting. The
key's hash instead includes the time of its last erasure, so the old record is orphaned the moment that the tombstone is applied, and new events
start a new one. The existing repair then rebuilds the batch view without the orphan.

**Always rebuilding.** Skipping shards whose log lacks the hash would spare most of them. But a view can hold an expired key until compaction
reaches it, after its log rows have gone, so a clean log proves nothing. The price is a sweep as long as an audit, whatever was erased:
3 s with 10,000 events a node, and 10 s with 3 million. Beside 5,000 events/s it took 15 s, and p99 was 8.3 ms against 8.8 ms without, on a machine too busy to show a small change.
Those runs were of the first engine, on three nodes of two cores with 36 shards and their files in memory. Keys read 0 after 1.0 s, and an audit of the 3 million took 8 s.

**Where tombstones live.** In the cluster map, which already reaches every node reliably, and in each shard's state, which a rebuilt replica
already gets. Both are limited to 1 MiB and are written whole, hence the limit of 8,000. More needs a file of their own, and a way to ship it.

**Bug found.** The simulator's erasure never ended in 13 of 800 seeds. A node whose last seat had moved away never released its write-ahead
log, because a release was completed only by a replica's callback, and it had none.

## Which field

**Problem.** Equal values have one hash in all fields, and a tombstone named only the hash. Erasing account 1001 took merchant 1001 and device 1001 for good.

| option | outcome |
| --- | --- |
| Hash identifiers with their field's name | Every stored hash and export would change meaning |
| A mask of field numbers in the tombstone | Numbers differ between clusters, and a restored one may declare the field only later |
| The field's name in the tombstone | A second layout in the map, the log and the export, and fewer tombstones in 1 MiB |
| Add a hash of the name to the mark | Chosen. The layout stays, and stored marks, which have nothing added, still mean every field |

Adding, instead of hashing again, keeps it at one keyed hash for each identifier. It can also be undone, which a large key needs: its members are stored under plain marks.
The price is that nobody can list which fields the tombstones are for, and that a release from before this ignores the new marks.

For every field, the first idea was a plain mark for each field's cleaning of the value. But the key `ABC` cleans to the email `abc`, and that mark would
take the key `abc`, which is someone else. So only the named field's cleaning and the value as typed get plain marks.

## Events that are dated ahead

**Problem.** An event may be dated 60 s ahead, and an erasure reached 1 s ahead. "Gone from every disk" was printed while such an event kept the hash.

| option | outcome |
| --- | --- |
| Always reach 61 s ahead | Every erasure takes a minute, in which the identifier isn't counted. Kept only for when a shard can't be searched |
| Erase by position in the log | An import of an older backup would bring the hash back, and the result would depend on order |
| Reach to the cluster's newest event | One caller with a fast clock would slow every erasure |
| Search the last 70 s of each log for the identifier's newest event | Chosen. The same search over the whole log says what an erasure would take |

With a million events in the last minute, on three nodes that shared 32 busy cores, the search of the whole log took 0.12 s, and the erasure 1.09 s against 1.04 s with two events.

## Values before the sweep ends

**Problem.** Two kinds of value were wrong, with status `ok`, until a sweep had rebuilt the views: a distinct count that had the erased member,
and an erased key with an event that was dated after the erasure but logged before it. Tests that held the sweep back showed both.

| option | outcome |
| --- | --- |
| Flag every distinct feature until the sweep ends | Hours without them on a large cluster, for one erased card |
| Put the erasure into effect only after the sweep | The key would read 0 only then |
| Subtract the member | Not exact: if the member's copy of an event had beaten one with another member, that one must now count, and a large key's record doesn't say |
| Search the log for the keys concerned | Takes about as long as the sweep |
| Keep the identifier's hash in the tombstone, encrypted, to look it up in each key | It would then never leave the disks |
| Store a large key's members under the tombstone's hash, and check each key when it is read | Chosen |

A small key has its copies, whose members are hashed and compared. A large one costs a look-up for each tombstone that hasn't been swept, and the
verdict is kept until the next recompute. The price without erasures is one short hash for each probe of a large key's member.
The first version (`d327fb0`) flagged every large key, which are the ones under attack; `b64c017` replaced that.

Reading the merge turned up two more errors, both fixed: a replica from before the tombstone could add a pending copy with the erased member to
the answer of one from after it, and the reply to a replayed old event counted its erased member, twice if the member had since returned.

**Bug found in review.** Moving the decoding of entries outside the lock (`66dac9b`) dropped the check of erased keys as their copies are applied.
Events that were imported again during the sweep's first recompute then counted twice, as `ok`: 12,736 for 6,400 in the simulator. The check is back.
It also used to flag a key for good if its former record wasn't in memory, as after any restart. Leaving that record to the next
read wasn't enough (seed 7006): the rebuild could come first. The sweep now fetches it before it rebuilds.

## An identifier that leaves the log too soon

**Problem.** On three real nodes, 24 erasures in a row beside reads and kills gave 124 wrong `ok` values of about 20,000: a distinct count kept an erased member,
and the audit blamed one replica. A rebuild makes the runs right, but finds the resident records to correct by meeting the identifier in the log. It was gone in two ways, and the simulator showed each.

| cause | fix |
| --- | --- |
| A sweep rewrote the log without every tombstone's identifier, also of one that came after its rebuild had read those rows | It scrubs only the tombstones that it has recounted |
| A replica was away with a write in its write-ahead log, counted it on its return, and got the entry from a peer that had swept. Its runs had the member, and its log never did | The stream takes the rows as logged. The replica's own copy is kept in RAM, and corrected for when the tombstone comes |

The first guess was the restart, since the first wrong value came a moment after one. But one stuck member had been erased while all nodes were up.
Comparing the old runs with the new would cover both causes, for one more pass over all keys while the stream waits. Dropping every resident record would make a busy node cold at each erasure.

## A copy behind an erased one

**Problem.** An erased copy may have kept another copy of its id from counting. A read looked only for an erased member with an event in the window, or for an event after the erasure under the key's former hash.
It saw nothing if the erased copy lay before the window, or only linked two events, or if the later copy had never counted. The property test excused those cases; without the excuse it failed at seed 2.

| option | outcome |
| --- | --- |
| Keep every member for the id memory longer | Not built: each ordinary event would pay, for a day, even in a window of a minute |
| Mark the keys that have differing copies, and flag them during any erasure | Not built: it flags keys that the erasure never touched |
| **A copy that meets another dates the records concerned** | Chosen. A read goes by a record's time, and no longer by its buckets |

The request path already did so for its own records, to keep them in RAM. That is now a change like any other, which the id index makes and the runs take too. Where two members differ,
both are dated an id memory ahead, since either may be all that links a later copy. With too many erasures to look for, a count of 0 is no longer safe either.

**Found on the way.** Until the sweep, the chains are made from the copies that the runs list, so the wrong one may seem to count, and be taken back from its member's record. The sweep corrected only
listed members, and that one stayed at −1 for good. For an id with more copies than the runs list, it now reads the log a second time.
