# An import from a pipe took a revision's number for an amount

**Found by** the test of imports and consumers, on 0.6.

**How it showed.** A piped import exited 1 at its first revision, and advised `--scale revision=0` or `--scale revision=2`. The second would have multiplied the numbers.

**Cause.** Every field that is stored as an integer was taken to have a unit.

**Fix.** The revision field needs no scale. `--scale revision=0` is still accepted, since scripts have it, and any other scale of it is refused.

**Cost.** None.

**Test.** `importer.ARevisionsNumberNeedsNoUnit`.
