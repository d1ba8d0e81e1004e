# K2: a majority served from the folders that it had left behind

**Found** by reasoning, and then by an earlier tester on real processes: `ok` 5 for 10.

**Cause.** A witness proves that a folder is as this machine left it. It was taken to prove that the seat had not run anywhere since.

**Fix.** A restarted replica keeps its id and seat, but takes no part in Raft and serves nothing until it is *confirmed*: by serving peers that make a majority with it, or by every
holder's node. A peer that knows the seat to have gone to a copy of this disk makes it count as lost.

The proposal was that the peers must have served since before the replica stopped. That needs clocks, and isn't necessary. A seat is given again only with markers from a majority of the others, or in
a resume with all seats. A peer that serves has itself been confirmed, so by induction its log has those markers.

| option | outcome |
| --- | --- |
| Without a serving peer, resume as after a power cut | Not built. It is the least code, but a restart of all nodes would then need every disk to take a write, and be open to a founder's death |
| **Every holder's word confirms too** | Chosen. It trusts just what a resume would, and logs nothing |

The first draft missed that a leader counts its voters by their ids. With five seats, one running node and two unconfirmed ones would have kept a leader that could commit nothing,
and `accept-risk` would have said that nothing waits. Beats now say who is unconfirmed.

**Cost.**

| after | before | now |
| --- | --- | --- |
| one or two of three processes are killed | starting one restores service | the same, one round trip later |
| all three are killed | starting any two does | it takes all three, or `accept-risk` |
| three of five | starting one does | the same |
| four of five | starting two does | it takes all four, or `accept-risk` |

**Tests.** `sim.RuleFoldersThatWereLeftBehindMakeNoMajority`, which failed before; `growth.AMajorityDoesNotServeFromFoldersThatItLeftBehind`;
`sim.KilledNodesKeepTheirSeatsOnceAllAreBackOrOneKeptRunning`.

**Replaced tests.** `growth.AMovedFolderKeepsItsProof` and `growth.AClusterThatANodeFoundedAloneByMistakeStaysApart` killed three nodes, started two and demanded a count. No node can tell that from this bug.
Each now keeps one node running, and still needs the restarted one's proof for its count. `membership.AReplicaKeepsItsSeatOnlyIfTheWitnessProvesItsDisk` demanded service before any message; it now demands none then, and service within one beat.

The scripts of reader-1 and K12 also started two of three killed nodes, and so can no longer set their scenes. With the third started too, neither shows its bug.
