# A standby of a standby closed a gap over events that it lacked

**Found** by the test of 0.5's fixes to backups, with three regions. After a window was lengthened, the third said `ok` 1 for 7.

**Cause.** The middle region loaded its old events again, and they reached its backup with their first origin. The third skipped them by that origin, and then took the middle one's word that the window was whole.

**A first fix** closed no gap by the backup of a standby that had ever rewound. That left a needless flag, and the wrong answer too: a test showed that it came back as soon as the middle region was promoted.

**Fix.** A source's positions say up to what time it may have loaded events again. Before a standby lowers a gap below that time, it loads the source's restored events from before it, whatever their origin. Roles play no part.

| option | outcome |
| --- | --- |
| Heed no standby | Failed `backup.StandbysCloseTheGapsThatTheirSourceCloses` |
| Never skip old events by their origin | Rejected: two standbys would pass them back and forth for ever |
| Mark the source's rounds while it loads again | Rejected: nothing says when that has ended, since a rewound position may be of a backup that is never restored again |
| Load them as part of lowering a gap | Chosen. A gap is lowered once, so nothing goes round |

**Cost.** Such a closing reads the old parts that have restored events, and the standby ages meanwhile. In a pair that is none, unless the source has had its own events back. It wasn't measured.

**Test.** `backup.AStandbyOfAStandbyGetsTheEventsThatOneLoadsAgain` failed before in both forms. On real processes the third region now says `ok` 7.
