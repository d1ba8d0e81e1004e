# s4-operator-3: `--ignore hashed` had a backup's hashes hashed again

**Found by** the tester of the operator's tools.

**How it showed.** `import --ignore hashed --ignore export_note backup.parquet` exited 0 and flagged nothing, and a card with 100 events read `ok` 0.

**Cause.** Options applied to the two columns that mark an export, as to any other. So did `--column`, and an option that meant a field named `hashed`.

**Fix.** In a table that has both columns, no option applies to them, as in JSON Lines. A table with only one may be the user's own records, where it can still be ignored.

**Test.** `importer.NoOptionTakesAwayTheColumnsThatMarkAnExport` failed before.
