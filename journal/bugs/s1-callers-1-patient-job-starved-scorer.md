# s1-callers-1: a job with a long timeout got every other call refused

**Found** by a tester who read the fix of [K47](K47-refused-with-time-to-spare.md), which caused it. It was in no release.

**How it showed.** A job posted batches of 1,000 on 12 connections with a timeout of 10 s. All its events were stored, and none of 531 that a scorer sent to the same node with the default timeout.

**Cause.** Calls with time to spare stayed at the head of the one queue, which was served from its head. Every other call waited over 5 ms behind them and was shed.
Their backlog also counted as overload, though they could afford to wait.

**Fix.** They have a line of their own, and the two lines take turns while room is short. Only the hurried line's backlog starts shedding.
A patient call that gets down to a second joins the hurried line. It used to be refused there and then, so a call with 1.2 s starved behind the job just the same.

**Afterwards** the script stored all of the job's 735,000 events and all of the scorer's 533, in one run.

**Rejected without a trial.** Serving hurried calls first would let a flood of them starve the patient ones, which is K47 again.

**Cost.** Under overload, calls with different timeouts may leave in another order than they came. While both lines are full, each gets half of the room, however many calls it has.

**Test.** `pool.PatientAndHurriedCallsShareTheWindow` failed before: in each of its three cases, the calls beside the job got none of 1,000 places.
