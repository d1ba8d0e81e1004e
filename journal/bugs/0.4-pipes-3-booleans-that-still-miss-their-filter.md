# More booleans missed a filter on `true`

**Found by** the test of clients and connectors. Release 0.4 has it too.

**How it showed.** With `--as-boolean`, JSON's `1.0` and CSV's `WAHR` were stored as text. So were Parquet's `1` and `True` in a field that a filter shows to be a boolean. The count was `ok` 0.

**Cause.** The option passed any value that it didn't know, and only CSV went by the filters.

**Fix.** With the option, a value is read as a boolean or rejected. Parquet goes by the filters too, unless it is an export.

**Cost.** A column with a third value, such as `unknown`, can't take the option unless `--null` names that.

**Tests.** `importer.AVouchedBooleanIsReadOrRejected` and `AKnownBooleanIsReadInParquetUnlessItIsAnExport` fail without the fix.
