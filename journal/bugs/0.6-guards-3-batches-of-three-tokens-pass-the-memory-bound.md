# With many features, large batches take a small node past its `--memory`

**Found by** the test of guards, in release 0.6.

**How it showed.** Three tokens each sent batches of 1,000 events to a node of 256 MiB with 512 counts. It reached 544 to 573 MiB, and 147 with batches of 50.

**Cause.** Such a batch is estimated at 84 MB, but the quota counts any amount as at most a quarter of itself. Each caller may hold one such amount.

**Options.**

| option | why not |
| --- | --- |
| One oversized amount for the whole node | One token alone took the node to 250 to 310 MiB, and a slow reader would keep every other token's batches out |
| Refuse such a batch | It is within the documented limits |
| Send the reply as it is made | The status, 200 or 207, comes first and depends on every event |
| Parts, with the reply kept as it is | The reply alone has 28 MB, and about 50 with the longest names |

**Fix.** The quota counts every amount in full, and no request asks for over a quarter of it. A batch that would need more goes to the cluster in parts that take half of that, one after another.
The other half is for the body, and for the reply so far, which is kept in zstd. Each result repeats the names of the one before, so little but the values is left. Gzip's window of 32 KiB is shorter than one result.
The front threads leave such a batch to net/http, however small its body.

The parts share a stated timeout. If none is stated each has the default, until one has used all of it, so a batch that was answered before isn't late for having been cut up.

**Cost.** With 512 features on the smallest node, a full batch takes 21 round trips in place of one. With the reference features no batch is cut up.

**Left.** The compressed reply isn't measured as it grows. Half a million values that are all large and different would take about 5 MB of the 4 that are allowed for.

**Test.** `httpapi.ABatchWithManyFeaturesKeepsToItsCallersMemory`.
