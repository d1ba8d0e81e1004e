# A damaged Parquet footer lost rows or took gigabytes, and valid files were called damaged (operator-13, K59)

**Found by** an earlier tester, who flipped bits of a backup's footer. K59 is from the list of known bugs.

**How it showed.** One bit restored 44 rows of 300, with exit status 0. Others took a dry run past 1.4 GiB on 5 KB. A footer key without a value, and a version 2 page of nulls
with no compressed bytes, were "damaged".

**Cause.** A footer has no checksum, and we read as many rows as a row group claimed. The library made room for whatever a length claimed: our test died asking for 8 GiB.
It also took a key's value for required.

**Fix.** parquet-go 0.34.2 bounds the footer's lists and takes the lone key. It still fails on the empty page in Snappy, gzip and Brotli, so we wrap those codecs.
Before any row is read, the file's total is compared with its groups, each group with its chunks, and each chunk with its pages' headers. A page may have 256 MiB and 16 million values.

**What the counts alone missed.** We flipped every bit of a backup's footer, and compared the events. After the counts agreed, four kinds of flip still changed what was read:

| the flip | what was read | what contradicts it |
| --- | --- | --- |
| an optional column became required | pages with fewer values than rows | the page's count of nulls |
| the group `fields` became optional | no event had any field | the chunk's histogram of levels |
| milliseconds became a finer unit | times in 1970 | the older form of the type, beside the logical one |
| an integer became the null type | no amounts | the same |

Our first check refused a sample of the library's own, whose writer left the file's total at 0, so that total is allowed. None of its other samples is refused.
Files of writers that state these things only once can still be misread after such a flip.

**Cost.** One small read for each page when a file is opened. It wasn't timed.

**Tests.** `TestNoFlippedBitInAFooterLosesRowsOrTakesGigabytes`, `TestAFooterThatContradictsItselfLoadsNothing` and `TestValidParquetIsNotCalledDamaged`.
