# A passing error in a mend cost the whole log

**Found by** reading the code, and confirmed in the simulator.

**How it showed.** A read failed for lack of memory during a mend, and the replica gave up its log.

**Cause.** The mender took every error as final, and wrote a segment again without asking for room.

**Fix.** Only too many lost entries, a refusal by the log, or new damage four times over is final. Any other error is tried again after 2 s, and a mend waits for room.

**Cost.** A replica whose disk stays nearly full serves on with its damage, unready.

**Tests.** `sim.AMendOutlastsAPassingError` and `sim.AMendWaitsForRoom`. A wholly full disk didn't show it: appends fail too, and each new opening has a new mender.
