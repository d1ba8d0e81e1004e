# Amounts that tied within a corrected bound all expired

**Found by** `counters.ALateCopyGivesALifetimeItsRightValueOrAFlag`, in about one seed of 500.

**How it showed.** A key's carried maximum was corrected, and the key then had one amount twice. The log kept neither event, so an audit failed. If that amount equalled the bound, the value went from `ok` to `correcting` with the repair.

**Cause.** An amount within the bound is let go if the record has two as large, since one is normally the carried row. The record can't show that this row has been corrected.

**Fix.** The judge does know that when the corrected row has its own turn, which comes before any later row expires. If the key's two best amounts are then equal, and within that bound, it searches the log for one and logs it again.

| passed over | why |
| --- | --- |
| Carry every tie | A subscription would keep a row for each stretch |
| Carry ties until the twin has three | Three corrections bring the bug back, and each subscription keeps three rows |
| Raise a corrected bound by one | The tie moves to that amount |

**A wrong guess.** We first searched only for an amount that equals the bound. Three of six seeds still failed, on keys that were flagged anyway and had a smaller amount twice.

**Cost.** One search of the log for each stretch that has such a key.

**Test.** `counters.OneOfTheAmountsThatEqualACorrectedMaximumIsCarried`, and the seeds 4000469, 7100045 and 7200509 of the test above.
