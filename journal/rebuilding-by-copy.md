# Rebuilding by copy

## The problem

An emptied replica got every entry through Raft, and counted and packed them all again: 69 s for 15 million events, and five days by arithmetic at 100 billion, with no replica to spare.
One flipped bit in an old file cost the same. The limit is the network or a disk: 10 TB at 300 MB/s is nine hours.

## Options

| question | options | chosen |
| --- | --- | --- |
| What is copied | Only the log; exact runs at a logged position; all that a crash would leave | The last. A restart already knows how to go on from it, under any state of erasure |
| Where it fits | A stage of its own, with the files closed; beside a running replica | Beside it. The replica still beats and grants, so membership is unchanged. It only passes over the leader's entries |
| How the lender's files hold still | Hard links, or no packing and laps for nine hours; new lists until one is whole | New lists. Nothing is kept for a borrower but the runs of its latest, and the files that last only a minute come last among the log's |
| Who checks | The lender, which has the files open; the borrower | The borrower, from its page cache, which also covers the way there. It tells the lender of damage, which checks its own file, and turns to another peer |
| How it is put in | Swapping folders; renaming the files into the log's folder under new numbers | The second, since the manifest is already one atomic step. No checksum depends on a file's name |

## What had to hold

- **A copy only extends the log.** The borrower's last entry must be in it, and its own last entry must be of the present term, or come from the present leader. So it is what Raft would have sent, also after an accepted risk.
- **The runs are listed before the log**, so that the log goes as far. If an amendment ends in between, the list is dropped, since the log may have lost identifiers that those runs count.
- **A replica that has gathered files has swept nothing**, as far as `erase --wait` knows. It takes over its lender's record of sweeps, unless a former log or folder of its own is still there.
- **Copied runs are no second opinion.** Otherwise a wrong lender and its copy would outvote the sound replica, which would then copy them too. Their digest can differ, but its agreeing doesn't count until a majority of
  independent ones has borne it out. If there are too few of those, the replica audits itself.

A crash during the few renames leaves a log without runs, which is counted as before.

## What failed on the way

- **Raft won the race on small logs**, so the simulator never copied. An empty log now awaits the answer before it takes entries. Doing that for any empty log made every founding 50 ms slower, so it asks only if the leader is 32 entries ahead.
- **A returning replica logged its held writes twice**, since it never saw the entries that had them. A pruning test found that. It now follows the log for two seconds first if it holds any.
- **A test that crashed the copy one step later each time never ended**, and took 90 GB: each attempt added more files than steps. Each step now has a cluster of its own.

## Measured

Three nodes on cores that were full of other work, with one disk, and the lender's files mostly in the page cache. Each row is one run.

| | bytes | copied in | ready after |
| --- | --- | --- | --- |
| idle, 8 million events | 926 MB | 2.9 s, or 315 MB/s | 9.4 s |
| idle, 6 million | 829 MB | 2.1 s, or 400 MB/s | 4.0 s |
| the same beside 40,000 events/s | 852 MB | 9.5 s, or 90 MB/s | 18.4 s |

Under that load every answer was `ok`, and the log grew by 5 MB/s.
At 169,000 events/s on a quiet machine (`bench death`, with 2 million cards), an emptied node took 17 s to catch up, which was a second after the load had ended. So that run doesn't show that it gains at the peak.
The p99 was within 3 ms in 13 of those 16 seconds, and 3.1, 4.4 and 6.1 in the others, all in the second half. Every answer was `ok`.
The disk's scheduler is all that paces it, and the lender makes a megabyte of garbage for each chunk. Both are the first things to look at.

## Mending

A damaged file used to cost the whole log, and the last copy of an entry could go with it. Now the replica finds which entries it can't read, asks its peers for those, and writes that one file again.
Copying the peer's file won't do, since replicas cut their files at different entries. An entry is taken only if its term matches. [An erasure needs more care](bugs/0.4-core-6-erasure-blocks-the-mend.md).
With over 2,048 unreadable entries, or no peer that has them, the log is copied whole as before.

The replica still waits until it can be spared, and then opens its files again. [Work that met the damage goes on meanwhile](bugs/0.4-storage-2-erasure-blocks-mending.md), so doing without that is left to try.

## What is left

After an accepted risk for most of a shard's disks, the shard still waits until an emptied replica has the log. It copies now, which is about ten times quicker, but the wait grows with the log.
Ending that needs a replica that votes with only the log's end, and fills in the rest later.

## Filters after a restart

A restart read its runs' filters before it followed the log, which is about 7 GB at full size. It now only sets their memory aside, and reads them beside its other work, newest first. A run whose filter hasn't come may have any key.
So folds and cold keys read in vain meanwhile, and `/readyz` waits. Reading a filter when it is first asked wasn't built, since a worker would then wait for hundreds of megabytes.
Damage in a filter is now found a moment after the opening. The block indexes are still read first, since no record can be found without them.

## Reusing the lender's buffers

We tried freeing a chunk's buffer once its message had been encoded. The simulator refused that at once: a message may never change after it is sent, and it checks by encoding each again later.
That rule is worth more than the garbage, so the change was dropped.

## From both peers, at a steady pace

The second peer [has since been removed](bugs/0.6-K9-a-copy-from-two-peers.md). The steady pace stays.

**Wrong guess:** that a copy beside requests ran at 90 MB/s. A lender read in the stream's lane of [the scheduler](disk-scheduler.md), which starts at 32 MB/s and speeds up for as long as it has work.
We saw 33 MB/s in the first seconds, and 105 in the ninth. So the figure was the mean of a short ramp. A copy of hours would have gone on until the lender's disk was full, beside the syncs of the only two replicas left.

A lender now reads 256 KiB at a time for the whole node, and then rests as long as that took. So it goes by its disk from the start, and leaves it half the time. What is in the page cache takes no rest.
Neither side's jobs wait for a thread of the stream any more.

The buffers are reused after all. A parcel is released once it has been encoded, and the simulator releases it only after its second look, so its rule stands.

| to use two peers | outcome |
| --- | --- |
| Take any file from either | Replicas end their files at different entries |
| The log from one, and the runs from the other | Not built. The log is nine tenths of a full shard |
| Divide the log in the middle | Not built. A slow or dead peer would hold up its half |
| **One sends the newest segments first and the other the oldest, until they meet** | Chosen. The lender's messages are unchanged |

The files at the seam have some of their neighbours' entries. They are marked loose, as a file with overwritten entries is, and so are written again. These rules have planted flaws:

- **The lender's runs must be amended for every tombstone that the helper's files may have been swept for.** An amendment finds its rows by their identifiers. The borrower waits for that as long as for a silent lender, and then does without the helper's files.
- **The copy is swept only as far as both peers were.**
- **A sweep unpacks all of a loose segment.** Release 0.5 would take over the block with the seam, and keep its erased identifiers. So there is no helper before version 3.
- The two must have the same term at the seam, and a helper that fails leaves its unsent files to the lender.

The helper's list is kept only in memory. If the borrower restarts while that peer is down, the lender sends its part again.

**Bugs on the way.** We took the manifest's `Mark` for its count of tombstones, so the helper's files were thrown away at random. A file without entries crashed the borrower, which the first seed of the new kind `segments3` found.
Moving the jobs off the stream's threads also undid the delay by which the tests slowed a copy, so their faults came after its end.

Nodes of three cores took 40,000 events/s. The lenders shared a disk, and their logs were dropped from the page cache. The borrower's folder was in RAM, so its disk isn't in these figures. The copy grew from 1.2 to 2.2 GB over the runs.

| | MB/s | steal |
| --- | --- | --- |
| before | 104, with the log in part cached. Four more runs hadn't ended after 13 s; two of them were sampled, and had got to about 50 and 70 | 1.1 to 5.6 |
| **after** | **846; 314; 283** | 0; 0.2; 0.9 |
| after, on a starved host | 194; 183; 145; 128 | 2.7 to 5.8 |

In the run with no steal, the copy's two seconds had p99s of 3.2 and 1.4 ms, against about 1.2 before it. In the next, the p99 went from about 15 ms to 28, and the p50 from 2.5 to as much as 22.
So callers do notice on a disk that is busy already. With steal of 0.9 or more, calls were refused with either build, also before the copy began.
Only about half of that log was in segments, and the helper sent a seventh to a fifth of the bytes. Its share wasn't timed by itself.
