# An export with a dropped event type couldn't be completed or backtested

**Found by** the test of replays, on real processes. Release 0.4 has it too.

**How it showed.** With the source's present feature file, `import --complete` rejected those rows and left every feature `unavailable`. `backtest` wrote nothing.

**Cause.** A cluster keeps a type whose last feature is dropped, and exports its events. A feature file has only the types that its features name.

**Fix.** An import leaves such an exported row out, and reports it as `dropped_type`. It still counts towards the export's checksums, so an edited type is noticed.
A backtest gives it a row without values, and says how many there were. Raw rows of unknown types are rejected as before.

**Weighed, and not built.**

- Leaving them out of the export. A feature that is added again, or tried in a backtest, needs them, and existing exports have them.
- `--ignore TYPE`, for fear of a misspelt type in the feature file. But a feature on a type that the source lacked waits even after `--complete`, and the option's name could be a field's too.
- Declaring the type in the new cluster, as a restore of a backup does. An import doesn't change definitions.

**Cost.** A cluster that is restored from an export lacks those events.

**Tests.** `importer.AnExportWithADroppedTypeCompletesARestore` and `velocity.ABacktestHasNoValuesForAnExportsDroppedType` failed before the fix.

Leaving rows out unasked [was wrong](0.4-rows-1-left-out-type-is-forgotten.md), so an import now needs `--ignore-type`. So does [a backtest](0.4-tickets-2-backtest-passes-a-misspelt-type.md).
