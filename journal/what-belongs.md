# Trusting only what belongs

**Problem.** Our fault tests lost, tore, flipped and rolled back files, but never put a whole and valid thing in the wrong place. Outside checks did,
and each case below gave an `ok` value that was wrong. Each now has a test that failed before, in `growth/belonging_test.go` or `sim/oddoneout_test.go`.

## A joined node with another secret

The folder's `identity` was compared with the map that the node starts from. With `--peers` that map is made from the settings. With `--join` it is
the folder's own, so the folder was compared with itself. The settings are now compared with the stored map first, which also catches another `--cluster`.

## A witness that was left behind

The witness was named after a path, and so vouched for the folder there after a copy had gone on elsewhere.

| option | outcome |
| --- | --- |
| Clear it at a clean stop | Not built: a killed node's folder is copied just as often, and two stopped nodes would wait for the third |
| Name it after an id that is drawn for each folder | Not built: an emptied folder gets a new id, and the former id's witness then vouches for a backup |
| Name it after the cluster's name, secret and node name | Not built: a restored cluster on the same machine shares all three |
| Delete the node's other witnesses at a start | Not built: if all nodes go back to the old folders, that looks like a reboot, and they resume |
| **Keep the name, write the cluster's id and the node's in it, and have a start take over that witness** | Chosen. The old folder is then known to be old, and a moved one keeps its proof |

A run on another machine, or by another user, is still not seen. Nothing on the first machine can know of it.

## Folders from elsewhere

| option | outcome |
| --- | --- |
| Put the owner in each format's manifest, or mix it into the salts | Not built: three formats would change, and a foreign write-ahead log would look damaged and be written over |
| **One small file in each folder** | Chosen. No format changes, and it outlives any design of the views |

Foreign views are rebuilt. A foreign log may be the only copy of something, so it is refused and never deleted. The first version added the cluster's id
to the write-ahead log's label in the check of the disk that runs each second. A test whose cluster lived for less than that passed a former cluster's log, so it
now happens at the next tick.

What is left: a folder from before labels is taken as it is. So is a former cluster's write-ahead log, with the same secret and node id, in a
folder that has no map while no peer answers.

## Runs from a copy that went on by itself

A restored backup has the same labels as its original. Its views, put beside the original's log, gave `ok` 3 for a count of 1.

| option | outcome |
| --- | --- |
| The term and a checksum of the runs' last entry | Not built: both copies elect in the same terms, an empty entry is equal in both, a sweep rewrites entries, and the last may have expired |
| A checksum that runs over the whole log | Not built: a cost for each entry, and a new format for the log |
| **A random number for each opening, beside the log and in the manifest** | Chosen. Two copies can't go on without opening, and it costs one small write |

The price is that views from an earlier opening of the same history are rebuilt too. A machine that is cloned while it runs still passes, until the next comparison.

## The odd one out

A replica whose digest differed [audited itself](comparing-replicas.md) and served meanwhile, which on a long log is minutes of answers that it had reason to
doubt. If its log was what differed, the audit passed and it served for good.

| option | outcome |
| --- | --- |
| Always stop answering, and audit | Kept only for a round without a majority, where either side may be sound. The doubt is in memory, so after a restart the replica answers until the next round |
| **When outvoted, treat the views as damaged** | Chosen. The path exists, and the views are deleted at once. Outvoted again, the replica treats its log as damaged |

So replicas that compute digests differently must never be compared: a change to the digest needs a new kind of message.
