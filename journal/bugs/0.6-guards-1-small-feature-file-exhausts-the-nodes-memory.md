# A small feature file with nested aliases can exhaust the nodes' memory

**Found by** the test of guards, in release 0.6.

**How it showed.** A file of 19 KiB shared a list, an item of `any` and a `where` through aliases. It was posted to `/v1/admin/features`, and wasn't refused in 47 s. Two of three nodes passed 1 GiB.

**Cause.** Nothing counts the size while aliases are spelled out. The limit on stored definitions is checked after the whole set has been encoded, and a late seat passes the request to the next.

**Fix.** Before anything is read, one walk of the YAML tree adds up what the aliases stand for. It remembers each anchor's size, so it never follows an alias. Past 768 KiB the file is refused, with the line.
That is twice the limit on stored definitions, so no file that a cluster could take is refused. Counting inside the readers was the first idea, but it would have had to be passed through a dozen functions, and a new reader could forget it.

**Cost.** One walk of the tree.

**Tests.** `featurefile.AFileIsRefusedBeforeItsAliasesAreSpelledOut`, `featurefile.AliasesMayFillTheStoredDefinitions` and `featurefile.AnAliasInsideItsOwnAnchorIsRefused`.
