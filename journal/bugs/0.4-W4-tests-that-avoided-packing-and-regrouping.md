# Two tests had been changed to avoid packing and regrouping

**Found by** a reading of the tests' history. Neither change turned out to hide a wrong answer.

The tests of damaged logs hold packing off, since it can replace a file before its damage is found. `sim.ALogIsMendedWhileItIsPacked` now flips bytes in old and new files under traffic and packing. It also passes on the code from before these mends.

The test of waiting deliveries had moved its new feature to another key, so that no family was taken in. With the first key, 300 events are logged as 782 rows if offers are prompt, and 964 if they are 5 s or 90 s late.
We first expected no more rows. But a delivery that still waits brings its event to the new families too, beside the backfill, and ids keep it from counting twice.
`sim.ARegroupingHasWaitingDeliveriesLoggedOnceMoreHoweverLongTheyWait` holds that bound.
