# A flipped bit in a Parquet page's header gave other values

**Found by** writing a fuzz target for Parquet, and then trying all 246,330 changes of one byte in its file of 966 bytes. The fuzzer itself had tried 9,000 inputs and found nothing.

**How it showed.** Six changes gave other cells and no error, although every page had a checksum.

| the changed byte | what was read |
| --- | --- |
| a page's encoding, three times | empty ids, or other times |
| the length of a page's levels, twice | the dictionary's first value in every row, so a login became a payment |
| a column's offset in the footer | another column's cells |

**Cause.** A page's checksum leaves out its header. We compared the header's counts with the footer, but not its encoding. The library also takes levels that are longer than their page, and reads the missing values as zeros.

**Fix.** A page of data is refused if its levels are longer than itself, or if the footer doesn't have its encoding. The footer is trusted on that only if it counts the pages of each encoding, so that a writer's careless list refuses no sound file.
The footer's own bytes remain a stated limit.

**Cost.** A few comparisons for each page.

**Test.** `source.FuzzADamagedParquetFileGivesItsRowsOrAnError`, whose seeds have four of the five changes. With the fix, all 246,330 pass but the one in the footer.
