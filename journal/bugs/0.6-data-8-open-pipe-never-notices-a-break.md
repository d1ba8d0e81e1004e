# An import from an open pipe never noticed a break

**Found by** the test of imports and consumers, on 0.6.

**How it showed.** Three nodes went back to snapshots under `tail -F | velocity import -`. Ten of its 30 rows were lost, and 45 s later it still ran, with "30 rows, 0 rejected".

**Cause.** An import looked for breaks and accepted risks only at the end of its input.

**Fix.** The loop that keeps an idle import up with the nodes also looks at the map's breaks and risks, and stops an import that has a pipe. An import of files still runs to its end, where it asks every shard.

**Cost.** That loop asks for the map every 2 s, and not every 10. A power cut now ends such a feed, as the manual always said.

**Test.** `importer.AnImportFromAPipeThatNeverClosesStopsOnceRowsMayBeLost`.
