# A backup's feature file didn't parse if a name was `null`

**Found by** the test of the operator's tools.

**How it showed.** With an event type or field `"null"`, `features check` refused the backup's `features.yaml`, and a backup of 0.4 couldn't be restored.

**Cause.** Rules were written without quotes, and YAML reads that word as no value.

**Fix.** `feature.QuoteNames` quotes such names when a file is written, and when one that 0.4 wrote is read. Rules and kinds are spelled as before, since exports compare them as text.

**Wrong guess.** Names that end in a colon seemed to need quotes too. The parser reads them correctly.

**Test.** `featurefile.AWrittenFileKeepsNamesThatMeanSomethingInYAML` failed before.
