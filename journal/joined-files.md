# Joined and cut files

**Problem.** `cat a.csv b.csv` runs the first file's last cell on into the second's header, if the first lacks its last line end. We had answered each such find with another guess at what that cell looks like. The guesses then hurt sound input:

| input | what happened |
| --- | --- |
| 30,000 piped rows with a user agent, and `r1;r7` in the last cell | About 460 were rejected. The look at the next line saw only the part that had come, and took it for a short row |
| An erase list that ends in `philip` or has `giftcard` | Refused, as `phil` and the header `ip` |
| An account named `merchant`, with `--one-header` | Refused, with no way past |

Meanwhile an account that was named like its own header was skipped without a word.

**Decision.** A valid cell is a value, and nothing looks inside it for a header. The product refuses only where a whole line can be read in two ways, and then names the option that settles it.

| option | outcome |
| --- | --- |
| Wait for a pipe's next line | Not built: `tail -F` would hold back its last row, and the other refusals stay |
| Load nothing if any row is rejected | Not built. In a trial on 216 joins with the guesses off, it left 21 wrong without a word, where the guesses left 15. It needs a full check of every row before the load, and changes the default for every file with one bad row |
| **Delete the guesses inside cells** | Chosen. `source/joins.go` and half of `source/runon.go` are gone |

**Cost.** A last cell that runs on into a header with another separator now loads as one wrong value. The rows below it are rejected for their width, so the import exits 1, unless that header has no rows. In an erase list, `tok_2` and the header `device` become `tok_2device`, and the next list's cells are taken for cards. Both cells are valid values. `importer.LimitSomeMistakenFilesLoadWithoutAWord` and `velocity.LimitAListThatRunsOnIntoAnotherHidesItsLastCard` show them.

A title that runs on is [refused by a rule on whole lines](assumptions.md#mistaken-files), if the first part has a title too.

**What we kept.** A rejected row without a time still [stops the import](bugs/s4-bulk2-header-taken-for-a-bad-row.md) until `--one-header`. That never touches a sound file, and without it all the rows below an unknown header would be stored in the wrong fields, for good.
In an erase list, a line that repeats the header needs `--joined` or `--one-header`, and one that names another identifier field needs the latter.

## The last line end

A file that is cut in its last cell is valid CSV. Refusing every file without a last line end would refuse sound ones, since the format allows that. So it gets a warning, and only `--complete` refuses it, since that turns flagged values into `ok` ones.

## Packed pipes

Damaged gzip yields garbled rows before its checksum fails. We had [turned down waiting](bugs/0.4-pipes-4-garbled-rows-load-before-the-checksum.md), since a pipe is how input that fits on no disk is loaded. But a stored row can't be taken back, so waiting is now the default, and `--stream` serves that case.
The packed bytes wait in the spool that other pipes already used, which is encrypted and has no name. A checksum that holds also shows that the pipe wasn't cut, so its last row needs no line end.

## Unclear marks under a scale

With `--scale amount=3`, `0.850` loaded while `2.550` was rejected, row by row: 114,790 of 541,909 rows of one file. The survey had skipped amounts that have a scale. It now reads all amounts that are text.
A pipe that loads as it comes stops at the first such amount. That check is in the encoder, which has parsed the cell anyway, so `--thousands` no longer needs a second reading of a pipe's rows.

## Names in messages

A file without a header has identifiers where names should be. We had hidden names by their shape, which let `tok_visa` through. Now messages give an undeclared column's number, and the name goes only to a terminal.

## Keys with grouped digits

Saving sample files in other ways showed that the account `4.000.123.456.789.011` loaded as another key without a word, as did one grouped with no-break spaces. Only commas had been refused. Both now need `--thousands` or `--as-text`.
A single point, an IPv4 address and plain spaces still pass, since versions, addresses and phone numbers look like that.

## What it costs

Two million rows into one fresh node, which shared four cores with the command, on a busy machine. The releases took turns. Each cell has three runs, in seconds.

| input | 0.5 | now |
| --- | --- | --- |
| CSV | 4.6, 4.7, 4.3 | 3.5, 4.3, 4.4 |
| CSV with `--scale amount=0` | 4.0, 4.3, 3.2 | 3.7, 4.2, 3.6 |
| CSV with decimals and `--scale amount=2` | 4.8, 5.0, 4.0 | 4.5, 4.4, 4.1 |
| JSON Lines with `--scale` | 3.8, 4.0, 4.2 | 4.2, 4.3, 3.9 |
| a gzip pipe with `--scale` | 4.0, 4.2, 3.2 | 6.1, 4.9, 4.2 |
| the same with `--stream` | 3.3, 2.7, 3.5 | 3.2, 3.2, 3.6 |

A packed pipe is unpacked twice, which is the price of its checksum. JSON with `--scale` is parsed twice, which takes the command about a fifth more CPU.
Our first version made scaled CSV 18% slower. The survey asked of every row whether a field lacked a scale, even when none could.
