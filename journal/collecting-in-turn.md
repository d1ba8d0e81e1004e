# Collecting in turn

**Problem.** A node [halts](short-collections.md) for 10 ms or more to collect garbage. Two replicas hide that, unless they halt too, or one of them is dead.
With a node dead, each collection on a survivor made a second with a p99 of 40 ms. A trial put collections off meanwhile, but then let both survivors go at once, and 22,761 calls were refused.

## Turns

| option | why not, or why |
| --- | --- |
| A random share of the room, as before | Replicas make the same garbage, so chance alone keeps them apart. Two survivors that have both put a collection off are due at the same moment |
| Ask the shard's leader, or say it in the beats | A new message, a cluster version, and a node with ten shards needs ten grants at once |
| One turn for each node of the cluster | With 100 nodes a round takes 20 s, which a small heap doesn't last |
| **Turns by the wall clock, numbered so that nodes which share a shard differ** | Every node works the numbers out from the map, greedily. Three nodes have three, and 100 with 100 random shards have at most eight |

A turn is 200 ms, and a collection starts in its first 40. So clocks may differ by about 100 ms. A node whose clock or map is further off only risks halting together with a peer, as any node did before.
A node that has filled its heap to the bound waits for no turn. Collections that come under 3 s apart are still Go's own, and take no turns.

## Putting it off

A node is needed while it serves a shard whose other replicas couldn't take writes and give values without it, and for 10 s afterwards. A replica that is catching up gives no values, so it isn't yet a spare.

A needed node lets its heap grow to seven eighths of the most that it may ever have: a third of `--memory`, or what the tables leave. It then collects in its turn.
Go collects every two minutes unless its percentage is off, so that is off meanwhile. Go's limit stays, so `--memory` holds however long the node is gone.

- **Not all that the tables leave.** That would last about twice as long, but the page cache would lose it, just when the survivors load the dead node's keys.
- **No early collections,** to have the whole room free when a node dies. A gateway's callers feel its halt even with a spare, and the room is a quarter of the most on a large node.
- **A trap.** Go keeps as large a share of the next goal as was used of the last one. With the percentage off the goal is the limit, so Go would give most of the room back, and requests would fault it in again. So the percentage is set to fit just before the collection. That was found by reading.
- **A quiet node** still collects every two minutes, and so gives memory back.
