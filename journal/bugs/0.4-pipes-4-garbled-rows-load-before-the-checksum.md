# A damaged gzip file was counted before its checksum failed

**Found by** the test of clients and connectors. Release 0.4 has it too.

**How it showed.** With `--scale`, a file with one flipped bit loaded 32,768 rows, some of them garbled, and then failed. Cards kept events that they never had.

**Cause.** The survey met the error, and left it for the load to meet in its turn. That suits plain text, but a checksum covers all the rows before it.

**Fix.** The survey reads packed text to its end, and any error stops the import there. Damage can also look like a cut or an open quote.

**Cost.** A packed file that is cut short loads nothing. A packed backup is read once more.

**Pipes.** A lone pipe whose amounts needed no survey still loaded as it came. We tried having a packed one wait in `$TMPDIR`, which ends that. But it failed `importer.ALonePipeWithARenamedColumnNeedsNoTemporaryFile`: a pipe is how input that fits on no local disk is loaded.
[It now waits after all](../joined-files.md#packed-pipes), and `--stream` is for such input.

**Test.** `importer.NoRowOfAFileLoadsBeforeItsChecksumIsSeen` fails without the fix.
