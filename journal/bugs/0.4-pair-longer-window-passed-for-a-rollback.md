# A longer window passed for a rollback

**Found by** seeds 92 and 195 of the pair of regions, and 114 of the wider one. No release had it.

**How it showed.** Events still travelled after three exchanges.

**Cause.** A round that read the logs again for a longer window set `went_back`, though it had checked their signatures. A restore of that backup into its own cluster then loaded everything again.

**Fix.** That round leaves `went_back` alone, and a cluster that hasn't gone back loads nothing from its own backup.

**Cost.** None.

**Test.** `backup.ALongerWindowIsNotTakenForARollback`.
