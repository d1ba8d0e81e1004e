# A restore left out an event type, and exited 0

**Found by** the test of the fixes to imports. [An earlier fix](0.4-replay-2-export-with-a-dropped-type-cannot-be-completed.md) caused it.

**How it showed.** An export was restored under an old feature file. After the right file and `--complete` of the events since, `logins` was `ok` 1 of 20,001.

**Cause.** We took every type that the cluster lacks for one that the source had dropped, and called the restore whole.

**Fix.** Such rows are rejected, with the type's name, unless `--ignore-type` names it. Like any rejected row they make the restore partial, so a later `--complete` needs the export again.
An import stops if the cluster has or gains a type that it ignores.

| option | why not |
| --- | --- |
| Fail only if the type is declared by the import's end | The right file may come a minute later |
| Note a gap for the type | `--complete` closes gaps |
| Have the export say which types were dropped | Existing exports don't |

**Cost.** An export with a type that really was dropped needs the option.

**Test.** `importer.ARestoreWithoutOneOfItsTypesIsPartial`.
