# A node can pass `--memory`

**Found by** the test of overload.

| scene | `--memory`, in MiB | the peak before | now |
| --- | --- | --- | --- |
| [costly rows](0.4-costly-rows-stalled-a-shard.md) | 512 | 639 | 417 |
| [a replica that falls behind under overload](0.4-B19-erase-waits-for-the-load.md#the-stall) | 128 | 280 | 149 |
| plain overload | 512 | | 428 |
| plain overload | 128 | 149 | 149 |
| 3,500 or more connections that each send 60 KB at once | 512 | 543 to 605 | 413 and 425 |
| simultaneous explanations of a key with 290,000 events | 512 | 571 | 461 to 479 |
| then of one with 450,000, which is now refused | 512 | 667 | 463 to 479 |
| then with `--at`, which now answers 147,000 and refuses 290,000 | 512 | 907 | 466 |

The first two fed themselves, and are fixed.

## Explanations

**Cause.** The limit of 500,000 copies ignored `--memory`. "Two at a time" held for the node that was asked, and all nodes ask the same replica first. With `--at` the limit was for each shard, and their copies were held as whole JSON texts at both ends.

**Fix.** A node has room for half as much as its counters take, and explanations of over 20,000 copies have that in turn. A limit of 10 s on that wait was dropped, since one explanation's own shards wait for each other. With `--at` the copies are written and read one at a time, in the same JSON, and all shards' count together.
The search for earlier copies no longer keeps an empty copy for each id.

**A wrong guess.** We expected the turns to settle `--at` too. It still reached 887 MiB, which is how we found the texts.

**Cost.** A small node refuses keys that it used to explain by passing its bound. Keeping only the page that is asked for wouldn't avoid that, since any id or distinct member may come again.

**Tests.** `server.AnExplanationKeepsToItsNodesMemory` replaces the expected failure, which only read the limit. `inspect.LargeExplanationsTakeTurnsAndSmallOnesDoNotWait`, `admin.AllShardsPastsTogetherKeepToTheRoom` and `admin.AStreamedPastIsWhatTheLastReleaseWritesAndReads` hold the parts.

## Large requests

**Cause.** A large request waits unread for memory. But on a kept-alive connection a front thread had already read 64 KiB of it, before handing it on. A heap profile showed that as the largest part.

**Fix.** For HTTP/1.1 that thread reads at most the 20 KiB of a request that it serves itself.

**Test.** `httpapi.MostOfALargeRequestStaysUnreadUntilItCanBeCharged` fails without the fix.

## Small nodes

**Cause.** A busy process takes about 128 MiB whatever its bound. A node of 64 or 128 MiB planned tables on top of that.

**Fix.** A node refuses to start with less than 256 MiB. That stops smaller ones which run today, so we first left it. But a bound that overload breaks gets the process killed in an attack, when it is needed most.

Three nodes of 256 MiB and three cores each were offered 300,000 events/s with TLS for 22 s, and stored 13,000 to 42,000. These are their peaks in MiB, without the 32 of the program's own file, which the system can take back.

| callers | peaks |
| --- | --- |
| one Go client | 179; 180; 179 |
| 1,000 by HTTP, with a timeout of 10 s | 219; 224; 222 |
| 1,000 by gRPC | 245; 221; 223 |

So 256 holds, with little to spare.

**Tests.** `server.TheSmallestNodeHasRoomForItsTables` replaces the expected failure. Four tests need smaller nodes to fill their tables quickly, and start them with a hidden flag.
