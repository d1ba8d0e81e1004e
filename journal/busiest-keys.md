# The busiest keys

**Problem.** During an attack the status page showed eight hashes that matched nothing, and no IP. The hashes were those that records are stored under, which no export has.
And devices and their pairs with a merchant took eight of the ten places.

| option | verdict |
| --- | --- |
| Keep the workers' table of busy keys, and add fields and ids to its cells | Every touch paid for that table, watched or not, and 16 KB of each worker's cache. Copying an id would add to it. Removed |
| Have nodes remember raw identifiers for a moment, to show the address itself | It would show card numbers to any token that may read, and fail for Go clients that hash by themselves. Not built |
| **Sample the last five seconds of each shard's log when somebody asks** | Chosen |

The latest rows are whole on every shard, so they have the exported hashes, the labels and the ids. Only a shard's leader samples it. It reads entries in bit-reversed order
until it has 16,384 rows, so the sample is even over time without knowing the rate beforehand, and exact below about 3,000 events a second.
Each kind of key has its own places. An operator learns the address from an event id, in their own records.

`velocity top` took 0.11 s on three nodes at 5,800 events a second, on a busy machine. The price is resolution: at 165,000 a second on one shard, a key needs about 30 a second to be seen three times.

## Without a leader

At first a shard without a leader was simply missing, and an attack is just when leaders change. Having every replica sample would triple the cost of each refresh of the status page.
So a replica also samples while it knows of no leader. If a shard is still missing, since its followers have yet to notice, `top` asks once more, and then every replica answers.

The Go client asks over HTTP. A new kind of frame would have kept `net/http` out of it, but puts an operator's call on the links that carry requests.
