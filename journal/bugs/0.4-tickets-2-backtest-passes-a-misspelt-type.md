# A backtest with a misspelt event type exited 0

**Found** by reading the code, and shown with the real command. [An earlier fix](0.4-replay-2-export-with-a-dropped-type-cannot-be-completed.md) caused it.

**How it showed.** With `events: logn` in the feature file, an export's logins counted nowhere. Only a line after the summary said that some rows had no values.

**Cause.** A backtest took every type that no feature names for a dropped one. An import had [stopped doing so](0.4-rows-1-left-out-type-is-forgotten.md), in a rule of its own.

**Fix.** Both go by `checkType`, and take `--ignore-type`.

**Cost.** A backtest of a few features needs the option for the export's other types.

**Test.** `velocity.ABacktestHasNoValuesForAnExportsDroppedType` has the misspelt file, and fails without the fix.
