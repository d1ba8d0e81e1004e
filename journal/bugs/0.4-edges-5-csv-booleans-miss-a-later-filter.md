# A CSV's `TRUE` misses a filter that is added later (open)

**Found by** the test of files and settings as people type them.

**How it showed.** Nine imported rows of `TRUE` and one live `true` read `ok` 1, under a later filter and with the label in `by`.

**Cause.** [The first fix](0.4-callers-3-booleans-in-csv.md) goes by the filters at the time of the import. Without one, nothing says that the label is a boolean.

**Why it stays.** The same file is sound where callers send the string `TRUE` or `True`.

| option | why not |
| --- | --- |
| Always read those as booleans | Those callers' counts would be wrong instead |
| Have a filter on `true` match each spelling | It changes stored features' values, and doesn't help `by` or `distinct` |
| Refuse such cells, as `NULL` is | It refuses files that load rightly today, and needs a new option to say that they are booleans. This is what is left to try |

**Test.** `importer.KnownBugABooleanThatNoFilterNamesKeepsItsSpelling`.
