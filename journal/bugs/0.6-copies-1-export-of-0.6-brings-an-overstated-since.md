# An export of 0.6 brought an overstated `since` into a new cluster

**Found by** the test of copies, on real processes.

**How it showed.** 0.6 had [dated a feature on logins by five years of payments](0.6-field-14-old-payments-backdate-a-login-lifetime.md). A new cluster that imported its export claimed the same, and no upgrade would ever correct that.

**Cause.** An import took the word of any export's note, and a note didn't say which release had dated it.

**Fix.** A note of this release says that its times are sound. Any other vouches only for the time from which the export has every event.

Our first fix only bounded such a time by the first row of the feature's own type. The same test then brought in the `since` of [a standby that had been behind](0.6-operator-4-lagging-standby-takes-a-since-it-lacks.md), whose export had old rows for another feature. Nothing in an export shows that its source was a standby.

**Cost.** An export of 0.6 loads whole, but mostly gives a `since` of one longest window before it. Upgrading the source first keeps what can be kept.

**Test.** `importer.AnExportOfTheLastReleaseVouchesOnlyForTheTimeThatItHasWhole`.
