# A restart forgot that the counters were in doubt

**Found by** the list of known bugs (K10), with a lead from reading about `opener.go`.

**How it showed.** In the simulator, a replica with falsified runs was restarted just after a comparison. It served those runs again, with `ok` values that were too low,
and would have until the next round.

**Cause.** Three things lived only in memory: the doubt after a round without a majority, the decision to drop the views, and the decision to set the log aside.
The last two are carried out by the next opening, which waits for readers and for a pause of up to 10 s. That opening also cleared the decision before it had acted, so if it failed, the one after used the wrong files.

**Fix.** Each finding leaves an empty file: `views/doubted`, `views.wrong` or `log.wrong`. An opening obeys them, and removes the last two only once the repair is durable.
A failed repair stays pending, and may be repeated from any step. The doubt's note lies among the views, so whatever replaces those ends it.

**Cost.** One empty file for each finding. A doubted replica that restarts audits itself again before it answers.

**A disk that refuses the note.** Until 0.6 a restart then forgot the finding, as did a kill before the job that writes it. Now each of the three findings is first a bit in the witness.
We first meant to give each shard a word there. In a witness that 0.5 made, that would lie in a hole, and touching one on a full tmpfs kills the process. The bits fit into the rest of the last page that 0.5 wrote. That release never reads them, so they need no cluster version.

**What is left.** A reboot forgets a finding whose note the disk has refused. The next comparison finds it again.

**Tests.** `sim.ADoubtOutlastsARestart`, `sim.APendingRepairOutlastsARestart` and `files.ARepairOutlastsAnOpeningThatFails` all failed before the fix. The first two now run once with only the note, and once with only the witness.
