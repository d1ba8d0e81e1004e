# The runs of a cloned machine passed for the original's

**Found by** the list of known bugs (K11), by reasoning.

**Cause.** Runs were [tied to their log](../what-belongs.md) by a number that was drawn when the files were opened. A machine that is cloned while it runs opens nothing, so both copies went on under one number.

| option | outcome |
| --- | --- |
| Draw a number for each manifest | Not built: a clone shares the process's generator, and the kernel's too unless its host tells it of the cloning |
| **A hash of the manifest's list of runs** | Chosen. The list has each footer's checksum, and a footer has a digest of its whole run. Clones get the same mark only for the same runs, which is harmless |

**Fix.** Before each manifest is written, its mark is written to `log/opening`, with the mark of the one before in case of a crash between the two. The file, the manifest and the check
keep their formats, so folders of earlier releases open as they are. Opening now writes nothing, which removed its special case for a full disk.

**Cost.** One more small file is replaced, with two syncs, for each manifest. A copy that is made of a running node more often has to count its log again.

**Test.** `files.TheRunsOfAMachinesCloneAreNotTaken` gives two machines the same random numbers. Before the fix it opened the clone's runs without an error.
