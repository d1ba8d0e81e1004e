# Splitting the node and the definitions by their data

**The problem.** A review of 0.5 found two types with many jobs. `node.Node` hosted replicas, and also kept the map, ran imports, called its peers
and decoded all 18 kinds of their messages. `feature.Set` held the rules, what the log lacks, the routing table and a backfill's progress.
Both had been split before, but in name only: each part of the node held a `*Node`, and `feature.History` was `struct{ *Set }`.
So a test of a fork or of an import's order needed a simulated cluster, and a test of a gap needed a feature file.

Behaviour and stored bytes had to stay as they were.

## The node

| package | owns | needs of the node |
| --- | --- | --- |
| `node/maps` | the saved map and tombstones, founding, forks | an interface of six methods |
| `node/ingest` | offers, their pace, splitting events | six functions |
| `node/gossip` | calls, uptime, observers | the map, and an interface of four methods on its replicas |
| `node/peer` | the frame, the outbox, a decoder for each kind | the map, and a way to send |
| `node/traffic` | the totals that metrics and the pace both read | nothing |

The review had asked for the first three. The last two are what those share. Each part now registers its own kinds of message, so the switch on all 18 is gone.
`testing/peertest` joins a few parts' mail on a simulated clock, and the new tests of a part run in about a tenth of a second.

Two things stay in the node on purpose:

- **The present map.** It is swapped together with the list of replicas, so that a request sees a pair that fits. A copy in the keeper could differ for a moment.
- **The order of the tick.** The review would have had each part register its tick too. A plain list is easier to read, and its order is part of what a seed replays.

The hand-back of kept logs and the control agent still hold a `*Node`. Both mostly read replicas and the write-ahead log.

## The definitions

A `Set` is now a version and three embedded values: `Rules`, a `missing.Table` and a `Rollout`. `History` is gone.

Moving only the gaps' fields would have left their arithmetic on the `Set`. That turned out to need little of a feature: its event types and fields,
its id memory, its resets, and a name for waivers. That is `missing.Reader`, and package `model/missing` imports nothing of `feature`.
What stays on the `Set` is the step from a gap's end to a feature's `WholeFrom`.

- **Embedding, and no `MarshalJSON` of our own.** Go writes embedded fields in their order, so the bytes are the same. The price is that `Respelled`, which is
  partly a gap, lies in the `Rollout`: it is stored between `resumes` and `routing`.
- **A table's methods return another table.** They are promoted to the `Set`, which is shared and read-only.
- **The package isn't named `gaps`,** as the review had it, since that is the name of the variable nearly wherever it is used.
- **A standby's gaps stay in `model/region`.** They are stored in the map, and not in the definitions.

## What it gained and cost

| | before | after |
| --- | --- | --- |
| lines in package `node` itself | 4,547 | 2,859 |
| methods of `Node` | 84 | 58 |
| methods that have a whole `Set`, with those of `History` | 111 | 63 |

The product grew by about 550 lines for the node and 300 for the definitions, in package comments, imports and wiring. The review had expected it to shrink a little.
We didn't time it. A request makes the same checks, and a peer's item costs one indirect call more.

## How we know that nothing changed

- **The simulator's stories.** For each split we ran two seeds of all 68 kinds of run, before and after. All 136 gave the same trace of answers and times.
  122 also gave the same hash of the whole story, with the nodes' logs. The other 14 are the runs with revisions, whose text differs between two runs of one binary too.
- **The old package beside the new.** A throwaway test took both through 2,000 random histories of 25 steps: changes, backfills, gaps, closings, waivers, restores and reshardings.
  After each step it compared the JSON and every query about gaps, and checked that no input had been changed. It found no difference.
  Its first run had misspelled a derived field, and so never declared one. Counting what it had covered showed that.
- `TestStoredDefinitionsAreWrittenBackAsTheSameBytes` stays, and passes on the old package too.

**What failed.** We landed after running the tests of the packages whose code we had edited, but not those of `server`. Two of them broke: one uses a `Node` that
was never opened, and one lists a `Set`'s fields by reflection. Neither shows in a build. After a change of a type's shape, run the whole quick tier.
