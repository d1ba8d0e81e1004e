# A damaged gzip file was counted before its checksum failed

**Found by** the test of clients and connectors. Release 0.4 has it too.

**How it showed.** With `--scale`, a file with one flipped bit loaded 32,768 rows, some of them garbled, and then failed. Cards kept events that they never had.

**Cause.** The survey met the error, and left it for the load to meet in its turn. That suits plain text, but a checksum covers all the rows before it.

**Fix.** The survey reads packed text to its end, and any error stops the import there. Damage can also look like a cut or an open quote.

**Cost.** A packed file that is cut short loads nothing. A packed backup is read once more.

**What stays.** A lone pipe whose amounts need no survey loads as it comes. We tried having a packed one wait in `$TMPDIR`, which ends that. But it fails `importer.ALonePipeWithARenamedColumnNeedsNoTemporaryFile`: a pipe is how input that fits on no local disk is loaded.
`importer.KnownBugAPackedPipeLoadsBeforeItsChecksumIsSeen` shows it.

**Test.** `importer.NoRowOfAFileLoadsBeforeItsChecksumIsSeen` fails without the fix.
