# What makes a sync slow

**Problem.** On a calm host nearly every slow frame [waited for a sync](timing-0.6.md#what-makes-a-second-slow). In the worst moments all three logs were slow at once, mostly beside a job's step on the disk.
We took the jobs for the cause, and meant to reshape their writes.

**Result. The stalls are in the virtual disk, and they hit every kind of request alike.** Nothing was changed. All figures are from single runs at the peak with 1,000 TLS callers, on a virtual machine whose three nodes share one disk.

## Which operation does a slow write meet?

The timeline now says what each of the jobs' steps does. A write of the log counts as meeting the steps that run in its first 0.3 ms, since a slow one would otherwise meet more of everything.

| the log's write meets | p50, p99 and p99.9, ms: a calm run with a kill | a run with 0.19 cores of steal | all three logs' writes over 1 ms, a second, in the two runs |
| --- | --- | --- | --- |
| nothing | 0.27, 0.67, 1.88 | 0.30, 1.29, 3.14 | 12; 43 |
| a write | 0.33, 0.81, 2.12 | 0.36, 1.69, 3.59 | 29; 121 |
| a free, a sync or a rename | | | about 2; 9 |

In the second run 62% of the log's writes met a job's write. So "beside a job's step" is true of most writes, slow or not. One that met a write was slow 2.7% of the time, against 1.5%.

## Switched off within a run

Variants took turns every 0.4 s in a run of 150 s, so that they met the same host. The code is in `65af482d`.

| | calls over 2 ms, %: three nodes | after a kill | the median turn's p99 after the kill, ms |
| --- | --- | --- | --- |
| as it is | 18.7 | 5.0 | 2.08 |
| the stream and batch jobs take no step on the disk | 18.1 | 4.8 | 1.92 |
| those jobs don't run at all | 11.6 | 3.0 | 1.88 |
| a timer of 0.27 ms in place of the log's write | 4.1 | 0.6 | 1.60 |
| both of the last two | 2.3 | 0.9 | 1.46 |

The sync matters most, and holding the jobs' writes back hardly changes it. This can't show what the host does later because of those writes, such as writing its own cache back.

## In the block layer

Two traces of 10 s had the kernel's four events for each request. The script is in `50080976`.

| | early in the run | later |
| --- | --- | --- |
| the disk has a request in hand, share of the time | 85% | 86% |
| writes of the log; flushes; jobs' writes; inodes, a second | 7,700; 7,200; 1,600; 800 | 6,500; 5,900; 2,400; 900 |
| a flush in the device: p50, p99.9 and the longest, ms | 0.07, 1.08, 2.9 | 0.07, 1.76, 2.9 |
| a write of the log | 0.09, 1.34, 2.9 | 0.10, 1.99, 2.9 |
| a job's write | 0.14, 2.22, 2.9 | 0.14, 2.44, 3.7 |
| gaps of over 0.8 ms in which the device completes nothing, ms a second | 23 | 50 |
| of those, behind a job's write | 2.5 | 8.7 |
| such gaps while the device has no request | 1.1 | 1.0 |

So for 2 to 5% of the time the device stands still, mostly with a flush or a small write in hand. Every kind of request has nearly the same longest time, 2.9 ms.
That is about one slice of Linux's scheduler, so the thread that emulates the disk probably waits for a core of the host. We couldn't look at the host.

Three replicas on one such disk can't hide this from each other. On separate disks a majority would.

## Wrong guesses

- **That a job's sync holds up all flushes.** The kernel issues a flush from a worker on the caller's core, which for a job is a crowded one. That took 0.07 ms at p99, 23 times a second.
- **That the file system's metadata matters.** The log's file gets a new modification time at each tick of the clock, so one sync in ten also writes the inode. That adds 0.08 ms to it, and under 4 ms a second of the gaps.

## Not tried

| option | why not |
| --- | --- |
| Two writes of the log in flight | [It gained 0.1 ms](write-ahead-log.md#who-waits-for-the-disk) by itself, for twice the requests, and this disk is 85% busy |
| A gap between the log's writes | It spares the disk a fifth of its requests, but a frame waits about as much longer as its write gets quicker |
| Writing without a sync, and flushing through another file | It saves the inode's write, but no file system promises that it is durable |

A stall adds its length to a call. So what is left is to make the rest of a call shorter and steadier, as [keeping threads off the workers](displaced-workers.md) does.
