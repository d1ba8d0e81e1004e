# K61: a new data folder's parent wasn't synced

**Found** by reading. The lock made the folder with a plain `MkdirAll`. The durable one that followed found it there, and so synced nothing.

**Fix.** The lock no longer makes folders. The server, `velocity dev` and `velocity certs` make theirs durably. It costs one sync for each new folder.

**Test.** `server.ANewDataFolderIsSyncedIntoItsParent` watches the parent being opened, since no event tells of the sync itself.
