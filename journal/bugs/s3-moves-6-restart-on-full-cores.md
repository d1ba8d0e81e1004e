# s3-moves-6: on full cores, a restart during an import flags answers (open)

**Found by** the tester of [longer turns for the log](s2-core-3-backlog-outlasted-starvation.md), and caused by them: 7 runs of 7 with that change, and none of 5 without.

**How it shows.** Three nodes, three shards, 5,000 events a second and an import share three cores. After 35 s of pauses, one node is killed and started. 2,000 to 40,000 answers are then flagged, in bursts of 1 to 14 s. None is wrong.

**Cause.** Not traced. Our guess is that an import's entries now get half of each round too, which delays requests on cores that are full already.

**Why the change stays.** Without it, a backlog kept most writes `unknown` for over half a minute after the cores were free, with no import and no further fault.

**To try.** Lengthen the turn only while the replica has writes that the log is late with.

**Test.** There is none. The simulator charges no time for CPU, and on real processes it is a matter of timing.
