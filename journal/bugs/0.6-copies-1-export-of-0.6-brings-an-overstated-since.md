# An export of 0.6 brought an overstated `since` into a new cluster

**Found by** the test of copies, on real processes.

**How it showed.** 0.6 had [dated a feature on logins by five years of payments](0.6-field-14-old-payments-backdate-a-login-lifetime.md). A new cluster that imported its export claimed the same, and no upgrade would ever correct that.

**Cause.** An import took the word of any export's note, and a note didn't say which release had dated it.

**Fix.** A note now says that its features were dated by their own types. Without that, a feature goes back no further than the first row of its types.

**Cost.** An export of 0.6 may give a later `since` than it could. If its source had overstated one as a standby, nothing in the export shows that.

**Test.** `importer.AnExportOfTheLastReleaseDatesALifetimeOnlyByItsOwnTypes`.
