# A leader that was short of CPU kept the lead, and its healthy peers refused events

**Found by** the test of the system's limits.

**How it showed.** Three nodes of one core took 25,000 events a second, and busy loops ran on the leader's core. For 20 to 30 s only 32% to 80% of answers were `ok`, and the rest were refused as `overloaded`. The leader failed `/readyz`, and went on leading. If a follower was starved, all answers were `ok`.

**Cause.** Each write of the leader's own log took most of a second, and it proposes only a window's worth beyond what it has saved. The peers' unlogged rows then filled their budgets. A leader yielded for a wrong clock or a bad disk, but not for being slow. Followers stood only once the log had been wholly stuck for 3 s.

**Fix.** A leader passes the lead on if it has stepped aside, or if its log is late while a majority of its peers says that it keeps up. [The journal](../slow-leaders.md) has the options.

**Cost.** One more flag in a beat. A shard whose log is always late tries to change its leader about once in four minutes.

**Test.** `sim.ASlowReplicaCostsNoAnswerWhetherItLeadsOrFollows`, with 3 nodes and with 18. Without the fix, a quarter and a third of its calls fail where the jobs are slow. A leader whose messages are late was replaced before too. An earlier try paused the leader, which showed nothing: it takes slow writes, and events that fill the window.
`membership.TriesGrowRareWhileTroubleLastsAndBeginAfreshAfterIt` holds the other side.
