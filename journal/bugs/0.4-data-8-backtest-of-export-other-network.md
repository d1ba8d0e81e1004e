# A backtest of an export took one network for another

**Found by** the test of Kafka, imports and exports.

**How it showed.** With a /16 in the features and a /24 in the export, it wrote the /24's values, and exited 0.

**Cause.** It never read the export's note.

**Fix.** It is refused if the note gives a field another kind, or lacks a network. A row from before its source declared a network is `incomplete`. The note's [totals are checked too](0.4-tickets-4-backtest-of-a-part-of-an-export.md). Its gaps aren't: a backtest counts the rows that its source had, as the manual says.

**Cost.** None.

**Test.** `TestAScanOfAnExportNeedsItsNetworks`.
