# s2-restore-5: running a killed piped restore again didn't end its gap

**Found by** a tester of the fixes to restores.

**How it showed.** A selection was piped into `import -`, killed, and piped in again to its end. 80 s later a 5s window was still `unavailable`, and the command advised to run it again.

**Cause.** A restore had its checkpoint's name, made of paths, sizes, times and options, and a pipe had a random one. That is right for skipping rows, and too strict for telling that a killed import was made up for. A copied file or another option had the same fault.

**Fix.** The name is a hash of each input's first batch, under the cluster's secret. For a table it leaves out the fields, so `--ignore` doesn't change it.

| option | why not |
| --- | --- |
| One name for all pipes, or for all parts of one backup | The first of several parts that load side by side would end the others' gap |
| A hash of all rows | A pipe that isn't read ahead must be announced before its end is known |

**Limit.** Two commands whose inputs all begin with the same batch count as one. A selection that is exported anew has another note, so only a whole backup or `accept-loss` makes up for a killed `export --id-prefix ... | import -`.

**Cost.** One batch of each input is hashed, and the survey reads the first batch of every pipe.

**Test.** `importer.TheSameRowsEndTheGapOfAKilledRestoreHoweverTheyCome` failed before.
