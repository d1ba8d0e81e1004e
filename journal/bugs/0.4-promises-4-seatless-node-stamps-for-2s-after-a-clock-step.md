# A node without seats stamped events for 2 s after its clock stepped

**Found by** the test of the record against every promise. It is what [an earlier fix](0.4-overload-1-slow-clock-node-still-stamps.md) left.

**How it showed.** Its clock stepped 4 s back, and it stored events for up to 1.84 s more. They were dated before a reset that they followed.

**Cause.** It compared its clock only every 2 s.

**Fix.** Ten times a second it compares its clock with its monotonic one, and asks the time at once if they have parted by a second. It doesn't refuse on the step alone, since all clocks may have stepped.

**What stays.** Calls in the tenth of a second before it looks, and until the answer, still pass. Release 0.6 ends that with [a comparison in every call](../clock-steps.md).
The find's script now stores one or two events after each step, the last 0.05 s after it.

**Cost.** One question for each step. **Test.** `server.ANodeWithoutSeatsAsksTheTimeAsSoonAsItsClockSteps` fails without the fix.
