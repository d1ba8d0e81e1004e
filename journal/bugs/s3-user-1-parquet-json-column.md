# s3-user-1: a Parquet column of JSON loaded with its quotes

**Found by** a tester who followed the manual with files from other tools.

**How it showed.** DuckDB gives a column of mixed strings and numbers the type JSON. The import exited 0, `tok_a` read `ok` 0, and the key `"tok_a"` had its 20 events.

**Cause.** Any type that we didn't know was read by its physical form, as bytes or a number. BSON, shapes, intervals and times of day passed in the same way.

**Fix.** We list the types that are read, and refuse the rest before anything loads. A column whose statistics show only nulls passes, since DuckDB calls that JSON too.

**Not done.** Decoding the cells would be a further format: a JSON number has other rules than text, as a key and in the check of amounts.
Rejecting only the cells with a fraction would have hidden them from that check.

**Cost.** A JSON column of plain integers loaded right before, and must now be cast.

**Tests.** `importer.AParquetColumnWhoseBytesAreNotItsValuesIsRefused` failed before. `AParquetColumnOfTextOrOfNullsLoads` guards the other side.
