# Two bare quotes swallowed the rows between them

**Found by** the test of clients and connectors. Release 0.4 has it too.

**How it showed.** A dump that quotes nothing had the notes `"urgent` and `monitor 27"`. Of its 1,000 rows, the import "loaded 110 of 110", and exited 0.

**Cause.** That is valid CSV, with one long cell.

**Fix.** A record is rejected if its first line and another would each be a row without their quotes, with all the columns and a time.

**Cost.** So is a sound row that quotes whole rows of its own file, without `--verbatim`.

**Test.** `importer.TwoBareQuotesSwallowNoRows` fails without the fix.
