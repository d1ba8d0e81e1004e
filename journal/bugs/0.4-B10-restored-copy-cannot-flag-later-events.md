# A restored cluster can't flag what its source takes later

**Found by** an earlier round's test of backups. **No fix exists.**

**How it shows.** A cluster imports an export, or restores without being a standby. Once its windows have passed the restore it says `ok`, without the events that the source went on taking.

**Why.** Take two histories with the same backup and the same restore. In one the source is gone, and in the other it takes one more event. The copy receives the same bytes in both, so it answers alike. In the first it must come to say `ok`, or no lost cluster could be replaced.

| looked at again | why it doesn't help |
| --- | --- |
| The look of [a returning region](../returning-region.md) | A file has no place to look in, and a backup that has stopped looks the same whether or not its source has |
| Stop the source with a mark | A restore for a test would stop production |
| Flag until an operator says that the source has stopped | That is a standby and `promote --yes`, which exist |

What can be known is flagged: each later restore that finds the source has gone on opens the gap again.

**Test.** `importer.LimitARestoredClusterCannotFlagWhatItsSourceTakesLater` is expected to fail.
