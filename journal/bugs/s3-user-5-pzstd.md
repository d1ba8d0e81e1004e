# s3-user-5: a file that `pzstd` packed was refused

**Found by** a tester who followed the manual.

**How it showed.** The message spoke of UTF-16, as it did for xz and tar. `zstd --long=31` got only "window size exceeded".

**Cause.** We knew zstd by the start of a data frame. A stream may begin with a skippable frame, and pzstd's does.

**Fix.** Those 16 starts count too. The message about NUL bytes also names archives and other packers, and the one about the window says how to unpack.

**Tests.** `importer.FilesLoadAsOtherToolsWriteThem` and `ARefusalSaysWhatToDo` failed before.
