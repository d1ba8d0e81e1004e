# A region that stepped down with an open gap kept too early a `since`

**Found by** the seeded test of lifetimes in two regions, in seeds 301390, 302106 and 303911. The bug wasn't shown on real processes, or on release 0.6.

**How it showed.** Dublin is promoted by force, and has a lifetime feature that London lacks. London returns after its log has let its last events go, and follows Dublin.
Dublin never restores London's backup while it is active, so its gap stays open. Then London becomes active again, and Dublin restores as a standby. That closes the gap, and Dublin's value is `ok` without London's last events, which are dated after its `since`.

**Cause.** A restore names a lifetime feature in a gap if the backup lacks some of the time for which the cluster relies on it. A standby was taken to rely on its source only from its own `AsOf` on.
But it also relies on that source for any promotion's gap that the source's backup will close. And a standby keeps the earlier of its own `since` and its source's.

**Fix.** `Table.ReliesFrom` goes back to the start of each promotion's gap that is open on the standby, and not in its source. What the backup lacks of that time then becomes the standby's `since`.

**Cost.** That `since` is later. We first wrote that it is never later than the source's, but on real processes the last tester saw it four days later. It saw no wrong value in that one run. No format changes.

**Test.** `backup.ARegionThatStepsDownWithAnOpenGapGivesUpTheTimeThatItsSourceLacks`.
