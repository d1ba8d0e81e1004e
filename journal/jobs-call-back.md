# A job always calls back

**Problem.** The counters' `startJob` called `done` only if the job had succeeded and the store was still open. Whoever needed an answer in the other cases arranged one:
`LoggedValue` posted its error from inside the job, the eraser ended its amendment when the files closed, and the judge kept a list of failed look-ups beside the store's list of failed jobs.
The node's one `LongJob` was a bare flag, which three places took and gave back each in its own way.

One case was left. If the store closed after `LoggedValue`'s job had ended, and before its callback ran, an `explain` was never answered. A test that closes the store at every step found that at the seventh.

| option | verdict |
| --- | --- |
| Give all 16 callbacks of `startJob` an error | Not built. Fifteen are steps of the store's own work, and each would repeat the same three rules: try again after a full disk, try again after the log is mended, or else break the store |
| **Two layers** | `runJob` always calls back, with an error if need be. `startJob` is written on it, and holds those three rules once. A job for a caller outside the store uses `runJob` |

**Decision.** The two layers, and also:

- `Amend` calls back with `ErrClosed`, so the eraser needs no word of a closing.
- The judge hands the store what repeats a look-up, so one list holds all that waits for a mended log.
- `Set.LeaseLongJob` is the only code that touches the flag. Only the first release of a lease counts, so an amendment that gave up its turn while it was stuck can't end another replica's.

A delivery's `giveUp` stays. Its job already calls back with the error, and `giveUp` only ends the pause before the next round.
`Recall` and the corrections still use `startJob`: their commands wait for the log to be mended, and end with the store.

Fifteen runs of the simulator, of five kinds with damaged, full and lost disks among them, had the same `Report.Trace` before and after.
