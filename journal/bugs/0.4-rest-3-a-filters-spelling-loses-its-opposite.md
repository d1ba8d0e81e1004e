# `N` was imported as `false` beside a filter on `Y`

**Found by** the test of [the fix for other spellings](0.4-rows-5-booleans-as-1-and-0.md), which caused it.

**How it showed.** Under `where: {avs: [Y, true]}`, two imported rows with `N` counted `ok` 0 by that label. Sent live, they counted 2.

**Cause.** The `true` made the label a known boolean. Only the spelling that the filter named was spared, and not its opposite.

**Fix.** A filter that names any other spelling leaves the label in doubt, like one that no filter names. So `N` stays, and `FALSE` needs an option.

**Left.** `--as-boolean` loads a cell that is no known spelling, such as `WAHR`, as it is written. Such a column may have a third value, such as `unknown`.

**Test.** `importer.AFilterWithAnotherSpellingShowsThatLiveEventsSendThose`.
