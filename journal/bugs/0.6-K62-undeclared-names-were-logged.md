# A name that a caller made up could reach the log

**Found by** a reader of release 0.6.

**How it showed.** A caller that swaps a field's name and its value sends an identifier as a name. The node logged the name of a rejected request's field, feature or window if it looked like a word, as `tok_alice` does.

**Cause.** The log went by the name's shape, and many identifiers have the shape of a name.

**Fix.** A name is logged only if the API or the feature file declares it. The caller still gets the whole name in its error.

**Cost.** An operator who sees `unknown_field` must ask that caller which field it was.

**Tests.** `intake.AMistakeNamesToTheLogOnlyWhatIsDeclared`. The server's test of its limits expected the made-up name in the log, and now expects it hidden.
