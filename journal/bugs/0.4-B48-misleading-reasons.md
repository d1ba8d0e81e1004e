# Four reports sent operators the wrong way

**Found** in the list of known bugs.

**`no_majority` for a revoked token.** A relay gave that whenever it had no link. It now gives the new reason `unauthenticated` if no link is up and a node has refused its token. A busy client relays meanwhile.
It goes by the refusal's text, which release 0.4 sends too. The test is `pool.ARevokedClientIsToldSo`.

**`clock_skew` for a call that was only late.** A node that reads a relayed call after 5 s takes it for a slow clock's. The relay now disbelieves that refusal if it comes over 4 s after the send, and says `catching_up`.
A clock that is really wrong is refused at once. The test is `relay.ACallThatNodesReadLateBlamesNoClock`. By reading, a coordinator needs no such rule: it leaves its frames and takes a new `as_of` after 3 s.

**A shrink's time left.** Progress was counted in log entries. A shard that a growth has filled begins with a few large ones, which take nearly all the time, and goes on with many small ones.
After only 15 s of calls, a real shrink said "63% done, about 21s left" half a second before the step ended. Progress now goes by the files' sizes, for backfills too, and the same run last said "92% done, about 3s left", with 1.8 s to go.
Its first estimates were still eight times too long, since the step takes some seconds to get going. So none is given for 10 s.
Within a full file the entries are taken to be of one size, which needs no reading on the loop. `shardlog.ProgressThroughALogGoesByItsBytes` fails if it goes by entries.

**A removed node's status page** described the cluster by its last map. It now says that the node was removed, and links to the members that the page last showed. `statuspage.ARemovedNodeDoesNotDescribeTheClusterByItsLastMap` failed before.

**Cost.** Callers may meet one more reason. A new shard stops skimming at nine tenths of the bytes, and no longer of the entries.
