# A settings file was misread in silence

**Found** while we wrote the samples again in the many ways that people save and type files, and compared the results. It was 75 forms of a CSV, 54 of JSON Lines, 53 of an export,
30 of a feature file and 32 of a settings file, and 42 Parquet files from DuckDB.

**How it showed.** `cluster:` with no value named the cluster "". Reading the code for it showed more: `null` and `~` were taken as text, whatever followed a `---` was dropped, and an alias of one value was an error.

**Cause.** We took a node's text without looking at its type, and decoded only the first document.

**Fix.** A key without a value is unset, an alias is followed, and a second document is refused, as in a feature file.

**The other files.** Only a key with decomposed accents or a no-break space loaded differently without a message, and a key is taken as written. Two messages named the wrong cause, and now
name the right one: text above JSON Lines, and NUL bytes in a CSV. One thing is left: Go's CSV reader turns a carriage return and line feed inside a quoted cell into a line feed.

**Cost.** None at run time.

**Tests.** `TestSettingsMeanWhatTheyDoInYAML` and `TestSettingsInASecondDocumentAreNotDropped` failed before.
