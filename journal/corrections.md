# A hot key across recomputes

**Superseded** by [cover](cover.md) and [records](records.md).

## The problem

A run on a [hot device](hot-keys.md) fell behind for good after its first recompute, and [one IP with a million accounts](recompute-speed.md) slowed other keys.
Temporary counters in the caller and the nodes showed two causes, common to both. Each starts with a correction: a backdated event is logged after its restamped retry, and
the recompute changes the winner. A hot key has some in almost every recompute.

1. **Replicas hardly ever agree.** They recompute at different times, so most merges had two corrections, and went on having them. One tape had to have all that the other had *by now*, which
   with two lanes often isn't so. Up to 29% of the key's requests in a second settled. The guess that all of them did was wrong.
2. **A correction had a replica resolve again all the key's copies that came during the recompute**, while the key's reads waited: up to 444,000 copies and 432 ms.

## Options

| for the first | why not, or why |
| --- | --- |
| Recompute at a logged position, or when a peer has | They still end at different times, and each brings new corrections. Not built |
| Send the corrected members, and doubt only those | No wait, but a new format, and popular members are the likeliest to be corrected. Not built |
| **Compare with what the other tape had when it replied, and wait up to 8 ms for that** | The key's other requests keep feeding both tapes, so it takes no message |

For the second, the first version spared a key unless a member had moved to another bucket and a live copy named it. With a recompute every 4 or 8 s that ended the stalls.
**It wasn't enough at the default interval**, where a recompute has dozens of corrections and more copies come during it; that is the 444,000 above.
Now only the moved member is counted again. A long window's buckets are the stream's, so there the whole key is still resolved again.
The property test catches a planted fault in that step.

## Results

Three nodes of two cores, on a machine that other work overloaded to a varying degree, so **the counts mean more than the latencies**. Each figure is from one run, and no answer was wrong in any.
Settled requests leave out the first second, in which about 1,000 settle before the key is followed.

| | | settled | most copies resolved again | refused | p99, ms |
| --- | --- | --- | --- | --- | --- |
| device at 30,000/s, 10% backdated, recompute every 4 s, 25 s | before | 68,489 | 33,955 | 0 | 79 |
| | first version | 1,059 | 19 | 0 | 224, of which the generator was 206 late |
| IP at 35,000/s, recompute every 8 s, 30 s | before | 20,881 | 56,016 | 0 | 22 |
| | first version | 505 | 6 | 0 | 21 |
| device at 40,000/s, defaults, 75 s | first version | 13,921 | 444,270 | 0.09% | 77 |
| | final, with the machine quieter | 2,766 | 7 | 0 | 13 |

Each had 5,000 everyday events a second too. With the machine more loaded, the first version refused 1% in a repeat of the first case and 1.3% of the last. Side by side at a load average over 100,
the last case refused 12.6% before and 8.9% with the first version. So the collapse for good wasn't reproduced as such, only its causes.

Most of what still settles is a replica whose tape began too far from the others' in the log. `strict` requests don't wait for tapes, and a key whose requests come from many callers wasn't measured.

## The wide IP against a control

Two clusters ran side by side for a minute with the first version, each with 10,000 everyday events a second. A second generator added 17,000 a second: new accounts on one IP, about a million in all, or more everyday events.

| the first generator's | beside the IP | control |
| --- | --- | --- |
| p50 and p99, ms | 2.9, 16 | 2.6, 26 |
| the median second's p99 | 11.9 | 11.7 |
| refused, of both generators' | 0 | 0 |
| refused in an earlier pair, at a load average of up to 180 | 15%, and 24% of the IP's | 4% |

The nodes' CPU was the same within 2% in both pairs. So the IP cost no more than other traffic while there was CPU to spare, at a noise of 10 ms, and fared worse when there wasn't.
At 60,000/s these nodes refused 14%, from the first second on, while single writes of a segment took about 200 ms.

In the 35,000/s run no hold of a shard's lock after the first second passed 12 ms, so neither index growth nor a recount showed. In the first second, while the key still has lists, holds of over 10 ms added up to 250 ms on one node.
Adding marks to the presence filter now gives way after 1,024 of them, not 8,192; that wasn't timed by itself.
