# history-1: a reset from before the window counted itself in its own reply

**Found by** the check of recorded requests, on real processes.

**How it showed.** With a 5s count of logins since the last good one, a retry of a good login 7 s later read `ok` 1.

**Cause.** A reply takes in its own event from before the window, but resets were sought only inside it. Three test models had copied that rule, so none objected.

**Fix.** Such an event is left out of a feature if its own reset is dated no earlier than it. That holds for a later copy without the outcome too.

Taking the old reset in as the key's last one would also work, but would load the record of its step, which has left the window.

**Cost.** The verdict on a repeated id has one more entry for each feature that it resets. New events inside their window do no more work.

**Test.** `counters.AResetFromBeforeTheWindowClearsItselfAndNoOther` failed before. The models of the counters, the backtest and the simulator now have the documented rule.
