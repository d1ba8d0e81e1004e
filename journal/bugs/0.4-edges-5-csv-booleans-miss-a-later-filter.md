# A CSV's `TRUE` missed a filter that was added later

**Found by** the test of files and settings as people type them.

**How it showed.** Nine imported rows of `TRUE` and one live `true` read `ok` 1, under a later filter and with the label in `by`.

**Cause.** [The first fix](0.4-callers-3-booleans-in-csv.md) goes by the filters at the time of the import. Without one, nothing says that the label is a boolean.

**Fix.** Such a row is rejected, as one with `NULL` or `43.00` is, until `--as-boolean` or `--as-text` says what live events send. A filter on the label still settles it.

| option | why not |
| --- | --- |
| Always read those as booleans | The counts of callers that send the string `TRUE` would be wrong instead |
| Have a filter on `true` match each spelling | It changes stored features' values, and doesn't help `by` or `distinct` |
| Let `t` and `f` pass, since `f` may be a sex | They are what PostgreSQL writes |
| Always reject them, as we first did | Now they pass [beside other letters](0.4-rows-3-t-and-f-beside-true-load-as-letters.md) |

**Cost.** A file in which these are labels of their own now needs `--as-text`, in a backtest too.

**Test.** `importer.ABooleanThatNoFilterNamesNeedsAnOption`.
