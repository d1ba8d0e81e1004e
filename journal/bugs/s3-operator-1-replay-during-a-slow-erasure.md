# s3-operator-1: replays during a slow erasure kept the identifier

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** With one of three nodes paused, a caller sent 20 old logins again, without `time`, while their email was being erased. Both `erase --yes` and `erase --wait` exited 0, and the email read `ok` 20.

**Cause.** The tombstone's time was fixed before it was stored, and storing it waited 8 s for the paused seat. Replays in between were stamped after that time, and nobody knew yet to [recall](erased-event-returned-without-its-time.md) them.

**Fix.** The search for later events, which came first to find those dated ahead, now comes once every shard has the tombstone. A second tombstone covers what it finds.
However long that one takes, the first keeps further replays out. The fallback of 61 s, for a shard that couldn't be searched, is gone.

| option | why not |
| --- | --- |
| Take the time on the seat that proposes | An election, or a shard that gets the map late, opens the same window |
| A shard that logs a tombstone late asks for a later one | It would erase new events from after the call had returned, unflagged |
| A second tombstone whenever the first was late by the clock | A silent node makes every look at the shards late, and tombstones are limited |

A search sees only what a majority has. So a tombstone that was stored late while a node is silent gets a second regardless.

**What is left, by reasoning.** A node that is cut off in the second between the request and a timely tombstone can take an unacknowledged replay for 750 ms more, and log it when it returns. We didn't stage that.

**Cost.** The API's call waits while a shard is down, as the command always did. An identifier with events dated ahead takes two tombstones, and a call that is stopped between them must be repeated.

**Tests.** `admin.AnErasureCoversWhatAShardStoredBeforeItKnewOfIt`. `velocity.AnErasedCardStaysGone` erases with a node down, and so now allows for a second tombstone.

## The second tombstone had the same window (s3-erase-2)

"The first keeps further replays out" is false for the events that only the second covers, and a tester brought those back while the second waited 8 s for the same paused seat.
A tombstone that is stored late is now followed by another search. The next is dated ahead by what the last took to store, so that this ends. A node also asks its own control seat first.
`admin.AnErasureCoversAReplayThatCameWhileItsSecondTombstoneWasStored` shows it. A shard that gets the map late only for a later tombstone is still not searched again.
