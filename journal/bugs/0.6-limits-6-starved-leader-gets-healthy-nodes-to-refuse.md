# A leader that is short of CPU keeps the lead, and its healthy peers refuse events (open)

**Found by** the test of the system's limits.

**How it showed.** Three nodes of one core took 25,000 events a second, and busy loops ran on the leader's core. For 20 to 30 s only 32% to 80% of answers were `ok`, and the rest were refused as `overloaded`. The leader failed `/readyz`, and went on leading. That happened in three runs. If a follower was starved, all answers were `ok`.

**Cause.** By reading, the log advances only as fast as the leader applies it, since a congested leader proposes nothing. The peers' unlogged rows then fill their budgets. `elections.checkLeader` yields the lead for a wrong clock or a bad disk, but not for being behind. Followers stand only once the log has been wholly stuck for 3 s.

**Not fixed.** Lost data and wrong answers came first, and no fix has been tried. A leader could yield while it is congested and a majority of its peers isn't.

**Test.** None. In the simulator, a leader that was paused for 50 to 150 ms at a time could fail its readiness and keep the lead, but all events were stored and `ok`. Work takes no time there, so the leader caught up in each moment that it ran.
