# A word of the title got sound rows rejected

**Found by** the test of files and Kafka.

**How it showed.** `joseph` in a last cell was rejected below `sep=,`.

**Cause.** We guessed that such a cell had run on into a joined file's title.

**Fix.** The guess is gone. A narrower one would still reject some sound rows.

**Cost.** A title that runs on is [stored in the last cell](0.4-B14-files-that-load-wrongly.md), as in 0.4.

**Test.** `importer.ALastCellMayHoldAWordOfTheTitle`.
