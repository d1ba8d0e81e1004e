# The fault test on real processes

## The problem

The simulator shares the product's code and its author's assumptions. A second check had to see only what a caller sees, run
without root, and give the same verdict on a busy 2-core machine as on a quiet one. It was written from the promises and
the design, without reading the counting, shard, node or coordinator code.

## Choices

- **Bounds, not a linearizability search.** Counts needn't be linearizable: two simultaneous attempts may both see 2. Each
  value is compared with what had been acknowledged and what had been sent, id by id.
- **Unknown events widen the bounds**, and could hide a double count. So the healed cluster is read again on every key, with
  the exported log as the truth.
- **No hashing in the checker.** It learns each identifier's hash from the exported rows of ids whose copies agree.
- **Proxies that hold bytes.** Closing a connection tells both ends at once, which a partition doesn't. Held bytes also arrive
  late, after a heal.
- **No timed assertion for "no failover pause".** Requests get 30 s, and a fault isn't healed until those in flight have ended. One
  that can't get past the fault fails on any machine. This is what found the partial cut below.
- **A damaged disk is bad until an audit has read it.** Otherwise a flipped bit that nothing had found could meet the next
  fault's wipe, which is outside the fault model.

## Wrong guesses

- HTTP on every node doesn't scale on one machine. With 100 nodes it made 9,982 connections and took 7.7 of 8 cores; at one
  request a second there were 2,484, and 3.5 cores. Large clusters now take HTTP on 12 nodes and on four victims.
- `velocity node undrain` returns before seats move back. The next fault then met the moves by accident, and found the fourth
  bug below. The `drain` fault now does that on purpose.

## Bugs it found

| promise | what callers saw | reproduction |
| --- | --- | --- |
| durable, ok, buckets | A new cluster's first acknowledged events were missing from the export, and a count was one too low. Their log file had been expired. Import and load testing met the same bug | `--seed 6 --nodes 6 --shards 8` |
| duplicate | False for a retry just after a restart, and true for a first copy that was resent after a reconnect | any seed |
| available | With one node cut off from only some others, callers of a healthy node timed out for as long as the cut lasted | `--seed 15 --faults cut-some --shards 8` |
| available | One node killed while a seat moved left that shard refusing writes until the node returned | `--seed 16 --nodes 4 --shards 8 --faults drain` |

## Five ways in

Once quiet clients relayed, the test's Go client no longer used the direct path, and gRPC and the proxy had never been under faults. Each caller now takes its ways in turn: the Go client's third is relayed, direct or through `velocity proxy`, and a node's share is HTTP or gRPC.
The checks still go by the caller, so all ways are held to the same promises. The turn draws nothing from the seed, so a seed's requests are as before. Each way has its own bound on waiting calls, and an outage ends once every way serves.
