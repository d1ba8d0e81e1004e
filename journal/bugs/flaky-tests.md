# Tests that failed now and then

**Found** by CI, and then by running each of its steps many times, on few cores and on many, idle and loaded.

## The stream's lag in `TestFaultsMoveTheMetrics`

CI ended with `stream_behind_rows is 0`, under the race detector. The test sent three events, and expected that they would wait 20 minutes for the stream.

**Cause.** A shard makes a run whenever its log's time has moved by an hour. A new log's time is zero until its first rows, so those are streamed as soon as
they are on disk. The test passed only if it read the metric within that tenth of a second, or if an event came after the step. With a pause of a second before the reading, it failed 8 times of 8.
The early run is harmless, so the product is unchanged.

**Fix.** The test sends events until the metric shows that some wait. The audit must then bring it to zero, as before.

## `status` through a removed node

`growth.ARemovedNodeIsNotReadyAndHandsOutNoMap` failed in the second whole run: the removed node's `status` never said that it was removed.

**Cause,** in the product. Usually the members drop a node before it sees the map that lacks it, and its own line in `status` then says so.
If it does get that map, it has no line, and showed a healthy cluster without a word about itself.

**Fix.** `status` begins by saying so, and its JSON has `removed`. `admin.ANodeWhoseOwnMapLacksItSaysThatItWasRemoved` has that order for certain.

## The stalled export

`server.AStalledExportDoesNotKeepAReplicaClosed` failed once while its process was being paused at random: the export ended without a reason.
It filled the disk, and took the node's being unready for a sign that the replica had closed. But a full disk makes a node unready before any write has failed, and
the test could make room again first. It now makes syncs fail, and waits until that replica has closed. It still hangs without the interruption that it tests.
