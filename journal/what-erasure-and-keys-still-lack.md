# What erasure and keys still lack (B12, B37, B39, B42, B43)

We read each of these again for a fix that needs no new feature. None was built or measured.

| bug | why it stays | what is left to try |
| --- | --- | --- |
| B12: [0.1's other spellings](bugs/K21-upgrade-stranded-keys.md) of an email aren't erased or counted. The same goes for small Cherokee letters in earlier erasures (B39) | Only a keyed hash remains, and invisible characters give an address any number of spellings. A tombstone has no address from which to make another hash | Nothing, now that erasures take [the spellings that keyboards give](bugs/0.4-B12-other-spellings-of-an-email.md) |
| B37: [an earlier backup](bugs/K37-erased-identifier-returns.md) brings an identifier back | Its bytes are the same whether or not anything was erased later | Nothing within one backup |
| B39: a forced promotion lacks the last erasures | The same, for the backup's last second. The regions never talk, and a cluster isn't told how far its backup has come | Have the backup report back, and `erase --wait` wait for that. It would then fail whenever the store is away |
| B42: [root on a pod's machine](bugs/K36-pods-share-their-keys.md) can read every node's key | A StatefulSet's pods name the same Secrets. That root already has the hashing secret and one node's key, which is an admin's | A StatefulSet for each node, with a migration of installed releases, or keys that pods make for themselves |
| B43: the secret can't change, and tombstones never expire | Stored hashes can't be made again without the identifiers. An export may be of any age, and a window may be lengthened to reach it, so no tombstone is ever sure to be idle | Counting under two secrets for one retention, which is a feature |

B39 is narrower than it was: an erasure that is repeated after the promotion now [covers the lost region's last events](what-an-erasure-covers.md) too.
