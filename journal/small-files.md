# Small files on a bad disk

**Problem.** Each small file had its own idea of failure. The map, the record of lost logs and a replica's notes were saved once, with a warning if that failed. The map and the tokens' history took a read error
for a missing file, and wrote over it. Three bugs came of that: [a new shard's logs](bugs/0.4-disk-1-unsaved-map-drops-new-shard.md), [an older folder](bugs/0.4-disk-2-full-disk-forgets-older-folder.md) and [revoked tokens](bugs/0.4-disk-3-read-error-wipes-revocations.md).

**Decision.** `storage/smallfile` has the three rules.

| rule | how | used by |
| --- | --- | --- |
| A failed save is tried again | `Value` has the wanted and the stored value, and tries four times a second while they differ | the map, `lost`, `observed`, a replica's notes. `status` shows the first three |
| A failed read isn't a missing file | `Gone` is true only for a missing file or a wrong checksum. There are two copies, so one bad sector needs no operator | the map, `token-history`, `observed` |
| A finding needs no room | `Mark` renames an empty file, which can be made beforehand | `lost`, a replica's notes |

| option | outcome |
| --- | --- |
| Use no map until it is saved | Our first plan, not built. A node with a full or hung disk would keep old features and routes, and flag every answer, where it now goes on answering. Only making a shard's folder can't be undone by a restart, so only that waits |
| Act on no verdict until it is saved | Not built. A replica that is known to be older would go on counting as intact meanwhile, which is worse |
| Only retry the record | Not built: the disk is still full at the reboot |
| Wait at the start until one copy can be read | Not built: one bad sector would keep a node down |

**The other small files** were read, and left as they are.

| file | a failed read | a failed save |
| --- | --- | --- |
| `lost` | condemns every log, which is safe | |
| `tombstones.head` | they are fetched again, and the node stores nothing meanwhile | is part of the map's |
| `opening`, `swept`, the manifests | is a fault of the replica, or has its views made again | is a fault of the replica |
| `owner`, `identity` | the folder is taken as it is, as with a damaged label | a label is written at the next start. Without an identity the node doesn't start |

**Left.** A disk that takes neither a write nor a rename can keep no finding over a reboot. `token-history` is saved outside the loop, and already tried again each second.
