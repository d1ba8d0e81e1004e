# A standby of a standby closed a gap over events that it lacked

**Found** by the test of this round's fixes to backups, with three regions. After a window was lengthened, the third said `ok` 1 for 7.

**Cause.** The middle region loaded its old events again, and they reached its backup with their first origin. The third skipped them by that origin, and then took the middle one's word that the window was whole.

**Fix.** A standby closes no gap by the backup of another standby that has ever rewound. Heeding no standby at all failed `backup.StandbysCloseTheGapsThatTheirSourceCloses`. Never skipping old events by their origin was rejected by reasoning: two standbys would pass them back and forth for ever.

**Cost.** A standby that restores only such a backup follows no closed gap, so its flag can be needless. Restoring the active cluster's backup instead ends that. To try: have a source's own rewind extend its manifest's `ReadAgain`.

**Test.** `backup.AStandbyOfAStandbyClosesNoGapOverEventsThatItLacks`.
