# A cut row loaded from a packed pipe

**Found by** the test of the fixes to files.

**How it showed.** A dump died in a row, gzip ended its stream soundly, and `129900` loaded as `12`.

**Cause.** The check of the last line end took only live pipes for pipes.

**Fix.** It applies to every pipe.

**Test.** `source.APackedPipesLastRowNeedsItsLineEnd`.

**What the fix broke.** The survey of amounts passed over the rejected row. If that had the only fraction, the others loaded in the wrong unit. It is surveyed again, and `importer.OneFractionRefusesItsWholeColumn` fails otherwise.
