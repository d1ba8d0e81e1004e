# A rounded time loaded from a JSON string

**Found by** the test of files and Kafka.

**How it showed.** `"1.79949E+12"` was stored up to 83 minutes off.

**Cause.** When we allowed exponents in numbers, the parser couldn't tell those from strings.

**Fix.** It is told whether the time had quotes.

**Test.** `importer.OnlyAJSONTimeMayHaveAnExponent`.
