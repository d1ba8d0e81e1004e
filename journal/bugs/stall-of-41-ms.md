# The stall of 41 ms was the benchmark's own build

**Found** in [the timings of the fixes](../cost-of-the-fixes.md): in two runs of eight no answer came for 41 ms, and the second release never had that.

**Method.** The same runs, with a build that noted each round of the loop, task of a worker, write-ahead write and pause of the collector that took over 8 ms.
Another process noted TCP's counters, each core's steal and, during a gap, where each blocked thread was in the kernel.

**Seen.** Of six runs of this release, the fourth had gaps of 103, 68 and 40 ms. They began at multiples of 5.1 s, which is the period of the kernel's write-back.
In the two longest, the write-ahead writes of all three nodes waited for the whole gap. No loop or worker was held up, nothing was collected or retransmitted, and there was no steal.

**Cause.** The machine keeps dirty pages for ten minutes, and its set-up and the two builds had left 1.3 GiB of them. It then wrote them out in bursts, to the one disk that the three nodes share.
That falls in the fourth run. Both earlier stalls were in the fourth run too, and the order of a series always gave that one to the newer build.

**Proof.** With the order reversed, the second release had the stall, and this one didn't.

| run | build | dirty MiB | longest gap, ms | p99 | p99.9 | steal |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | this one | about 1,325 throughout | 9 | 2.06 | 4.8 | 5.3 |
| 2 | the second release | the same | 8 | 2.56 | 4.6 | 19.2 |
| 3 | this one | the same | 4 | 1.88 | 3.7 | 3.6 |
| 4 | the second release | falls to 609 | 36 | 1.80 | 35.3 | 1.0 |

Its two longest gaps came just as 92 and 388 MiB left for the disk.

**Fix.** None in the program: a write needs a majority's syncs, and here all had one disk. Run `sync` before a timing. No test holds this.

**Wrong guesses.** The same 41 ms twice suggested TCP's delayed acknowledgement, and we also suspected the threads that are no longer niced.
The fifth run of the first series had gaps of up to 25 ms, in which the disk also held all three nodes' writes. Dirty pages weren't noted then.
