# A Parquet file from DuckDB loaded under other keys

**Found by** the test of clients and connectors. Release 0.4 has it too.

**How it showed.** With `PARQUET_VERSION v2` and a 32-bit column whose values span over 2³¹, `import` exited 0, and 999 of 1,000 devices read `ok` 0.

**Cause.** Such a page stores differences of 33 bits. The library unpacks them as 32, without a check.

**Fix.** We read those pages ourselves, with the library's 64-bit decoder, and keep the low half. The code for padded timestamps shares the reading of a page.
We first let the library read them too, and replaced its values. But it calls a page damaged that begins with an unsigned value of over 2³¹.

**Cost.** Such pages take an extra copy, which wasn't timed.

**Test.** `source.DifferencesOf32BitValuesAreReadAtAnyWidth` fails without the fix. Backtests of 36 DuckDB files, in six codecs, equal those of the same rows in CSV.
