# core-4: with `/dev/shm` full, a node had no witness

**Found by** a tester, on real processes. A kill then counted as a reboot.

**Cause.** An empty file can be made in a full tmpfs, so the first folder was chosen, and filling the file failed.

**Fix.** That failure moves on to `/run`. A witness that is there stays there: the obvious fix would have made a second one once `/dev/shm` had room, and left the first to vouch for an older folder.

**Test.** `witness.AFullFolderIsPassedOver`.
