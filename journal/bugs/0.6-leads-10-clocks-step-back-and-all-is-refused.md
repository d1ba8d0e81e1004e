# After all clocks step back, every call is refused for about the length of the step (open)

**Found by** the test that followed up earlier leads.

**How it showed.** The clocks of three nodes were an hour ahead for 13 s, and were then set right. Every event was `refused` and every read `unavailable` (`clock_skew`), while `/readyz` and `status` showed a healthy cluster. Restarting the nodes didn't help. A step back of 60 s cost 38 s, and one of 20 s cost nothing. Release 0.5 does the same.

**Cause.** `Path.cannotAnswer` refuses a call whose time is before the counters' horizon. The horizon is 10 s before the log's time, and never goes back. So the outage should last until the clocks reach the wrong time again.

**Fixed in part.** A replica that can't be read as of the agreed time now says so, and names the time that it waits for. So `/readyz` and `/routez` fail, and `status` shows the shard as unavailable.

**The outage itself remains.** We worked through four designs, and built none.

| design | what stands in its way |
| --- | --- |
| Log a step back, and count the log again from the earlier time | Under the later time, the log has already been expired and pruned, and imports, deliveries and backfills have left rows out. In a cluster that is older than its retention, each feature then lacks events until the clocks are back where they were. So the values would be flagged for just as long. And the recount takes hours at full size, on all replicas at once |
| Store events meanwhile, and flag all values | The log has a mark that it is complete up to the later time, and backups and losses are dated by it. Events that are acknowledged "before" that mark would make a later loss's `stale` age too short. The log's times would also cease to rise, and a hand-back bisects them |
| Believe a leap forward only once it has lasted, and log no time until then | It is safe, since a leader may lack an agreed time anyway. But it covers only errors that are shorter than the wait, and not clocks that start wrong or drift. Every right step forward would hold up backups, leases and changes of features for that long |
| Go on as of the later time | An event with its own, right time would fall out of short windows, and their values would be `ok` and too low |

The third is the best one left. It would also keep a brief leap of months from expiring the log. All tests that age data by moving the clocks would have to wait it out.

**Tests.** `sim.KnownBugCallsAreRefusedLongAfterAllClocksAreSetRight` steps by two minutes. The same scene stores the event after a step of 5 s. `sim.NodesSaySoWhileTheirClocksAreBehindTheirLog` shows the part that is fixed.
