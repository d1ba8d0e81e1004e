# `--timezone` shifted Spark's times

**Found by** the test of clients and connectors.

**How it showed.** INT96 times in UTC loaded as local ones.

**Cause.** The option overrode the footer.

**Fix.** It applies only if the footer doesn't show UTC.

**Test.** `importer.FilesOfOtherShapesGiveTheSameEvents`.
