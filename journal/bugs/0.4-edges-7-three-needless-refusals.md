# Five sound commands failed

**Found by** the test of files and settings as people type them. Each exited 1, in release 0.4 too.

| what failed | cause | fix | test |
| --- | --- | --- | --- |
| Importing a JSON time such as `1.799486280123E12` | Import has a parser of its own | JSON's whole numbers may have an exponent. In CSV that is a rounded time, and is still refused | `importer.OnlyAJSONTimeMayHaveAnExponent` |
| Importing `export events --arrived`, with a field named `arrived` | Both members were taken for the field | An export's fields are in their group, so the other is the arrival | `velocity.AnExportsArrivalsAreNotTakenForAFieldOfThatName` |
| `velocity dev`, after one with too many shards | The folder remembered its layout before anything had checked it | It gets the checks of a founding first | `devcluster.AFolderRemembersNoRefusedLayoutAndKnowsItsDefaults` |
| `dev --seats 3` on a folder with the default three | The folder has zero for a default | The numbers in effect are compared | the same |
| Starting a node whose certificate or key has a byte order mark | Go's loader read those files itself | They are read as the other credentials are, and so are Kafka's | `security.ACertificateAndItsKeyMayHaveByteOrderMarks` |

**Cost.** None.
