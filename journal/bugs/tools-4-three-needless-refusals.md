# tools-4: two needless refusals, and a removed node's status

A tester found all three.

| what showed | cause | fix | test |
| --- | --- | --- | --- |
| `import --complete --resume` straight after an interrupted restore exited 1, as "the features are being changed" | The restore's own gap starts a change of the definitions, and the import refused any change | It waits up to `--wait` for a change that backfills no feature | `importer.ACompleteImportWaitsForTheChangeThatAnInterruptedRestoreLeft` |
| `--null NA` was refused for a table of Parquet files, unless every file lay in a folder such as `card=NA` | Each file was judged by its own folders | It is judged by all the command's folders of the columns that it is partitioned by. So are `--trim` and `--thousands`. A file outside that table is still refused | `importer.AnOptionThatOnePartitionNeedsPassesForItsTable` |
| `status` through a removed node showed a healthy cluster's shards as degraded or unavailable | It asked the nodes of its last map. It said that it was removed only if that map lacked it, which on real nodes it did in none of three removals | The node also goes by its peers' refusal, and the command then asks a member | `velocity.StatusThroughARemovedNodeIsAMembers` |

**Cost.** None. The admin route and the status page of a removed node still go by its last map.
