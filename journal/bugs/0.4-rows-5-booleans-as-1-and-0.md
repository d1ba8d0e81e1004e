# Booleans written as `1` and `0` missed a filter on `true`

**Found by** a search for siblings of [`t` and `f`](0.4-rows-3-t-and-f-beside-true-load-as-letters.md).

**How it showed.** `1`, `T` and `Yes` were stored as written, without a word, even under `--as-boolean` or a filter on `true`.

**Cause.** One short list said both what to doubt in any label, and what to convert in a known boolean.

**Fix.** A known boolean takes all the common spellings. No more is doubted than before.

**Cost.** In a label that no filter or option marks as a boolean, `1` is still `1`.

**Test.** `importer.AKnownBooleanIsReadInEveryCommonSpelling`.
