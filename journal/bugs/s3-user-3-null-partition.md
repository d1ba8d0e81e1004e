# s3-user-3: `--column` was refused for the partition folder of nulls

**Found by** a tester who followed the manual. The last release loaded these files.

**How it showed.** `--column cc=country` was refused for a file in `cc=__HIVE_DEFAULT_PARTITION__`, and without it `cc` was undeclared.

**Cause.** The new check for options without effect used the list of folders that give rows a value, which leaves that folder out.

**Fix.** A file's columns include every folder of its path. `--as-number` had the same fault.

**Test.** `importer.FilesLoadAsOtherToolsWriteThem` failed before.
