# `TRUE` in a CSV file missed a filter on `true`

**Found by** the test of callers.

**How it showed.** The import exited 0, and the count was low and `ok`.

**Cause.** A label's cell was taken as written, though Excel, pandas and PostgreSQL each spell a boolean their own way.

**Fix.** Those spellings are read as booleans if some filter compares the field with `true` or `false`, and none names the spelling itself. Refusing them would have needed a new option, and converting them in every label would turn a sex of `f` into `false`.

**Cost.** A label that is only in `by` is still taken as written.

**Test.** `TestACellIsABooleanIfTheFeaturesTakeItsFieldForOne`.
