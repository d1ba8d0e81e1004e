# The first engine: scaling

**Superseded.** This was the manual's page for `b4ade62`. [Performance](../docs/performance.md) has the second engine's figures.

Velocity has run on 3, 30, 102 and 300 separate virtual machines of 2 cores, and served up to 1.75 million events/s. No checked answer was wrong.
**Past saturation, 300 nodes lose about half of their throughput**, so keep a cluster of that size well below it.

| target | measured | met |
| --- | --- | --- |
| from 30 nodes to 300, throughput a node stays at 80% or more | 69% to 84% at 102 nodes, and 45% to 53% at 300 | no |
| p99 at half of saturation is within 1.5 times the floor's | 0.2 to 0.4 times at 30 nodes, and under 0.1 at 102. At 300, 94 ms at a rate that the floor couldn't serve | yes, though 300 nodes weren't compared at half |
| 300 million cards and 60 million devices on 300 nodes, at 165,000 and 500,000 events/s | 100% and 99.998% ok; before a fix, 98.8% and 99.999% | nearly |
| the same through the loss of a zone | 99.6% and 99.97% ok, before that fix. The rest were refused | no |
| a clean check of the record, and a clean audit | both, on that cluster | yes |
| at twice saturation, 80% of the peak is served | over 90 s, about 82% at 30 nodes and 45% at 3. In 8 s, 75% to 91% at 102 nodes, and 53% at best at 300 | at 30 nodes |
| latency is normal 2 s after overload | 3 and 30 nodes took 10 s or more to stop refusing | no |

[Deploying](../docs/deploy.md) covers three zones, and what the round trip between them does to latency.

## Throughput and latency

![Ok answers against offered load, for each node](images/scaling.svg)

Where several clusters of a size ran, each has its figure. Those in italics are of the [later build](#method).

| | 3 nodes | 30 nodes | 102 nodes | 300 nodes |
| --- | --- | --- | --- | --- |
| load generators | 1 | 5 | 17 | 50 |
| **saturation**: the most ok answers a second | 51,700 | 342,000; 327,000; 334,000 | 916,000; 951,000; *783,000* | 1,498,000; *1,755,000* |
| the same for each node | 17,200 | 11,400; 10,900; 11,100 | 8,980; 9,330; *7,670* | 4,990; *5,850* |
| CPU an ok answer in that run, summed over the nodes' processes, in µs | 68 | 96; 100; 100 | 111; 106; *123* | 149; *143* |
| the same over their whole machines | 89 | 132; 138; 136 | 157; 150; *184* | 245; *249* |
| the highest rate tried with 99.9% ok | 39,000 | 285,000; 240,000; 330,000 | 663,000; 816,000; *none* | 1,500,000; *none* |
| **latency** at this rate, about half of saturation but on 300 nodes | 27,000 | 195,000 | 510,000 | 1,500,000 |
| p50, in ms | 5.9 | 8.3; 9.9; 8.3 | 19; 18; *27* | 63; *only 89% ok* |
| p99 | 16.5 | 17; 22; 16 | 31; 33; *57* | 94 |
| the floor's p50 | 2.8 | 20; 22; 18 | 133; 133 | 1,540 |
| the floor's p99 | 6.8 | 45; 55; 72 | 424; 499 | 14% unanswered |
| p99 of the worst generator | the same | 31; 27; 30 | 63; 41; *2% not ok* | 3% not ok |

Large clusters beat the floor because it sends each part at once, and saturates these machines with packets. A caller here gathers calls
for longer, the more nodes a flush goes to and the longer the round trip: from 150 µs up to 50 ms, or 100 ms past 16 nodes, and never more than a quarter of a call's timeout.
So latency grows with the cluster, and a few busy callers cost less than many quiet ones.

Throughput a node falls because each node gets smaller frames from more callers, and because the slowest group of three is slower among 100 groups than among 10.

### Method

- Commit `d743ba3`, the reference features, default shards, three zone labels, no TLS. Nodes had 2 AMD EPYC cores and
  `--memory 5GiB --close-after 10s`, and generators 8 cores. All sizes ran on the same 350 machines.
- The later build adds `ae9f76f` and `d38349d`, which bound forwarding and lengthen the longest gap, as Velocity now does. Its 102 nodes ran at `d70f173`
  on other machines, whose hosts took about twice as much CPU from them. So how much of their loss is the build's is unknown.
- No delay was added between zones. The network ran through tunnels on the machines' own
  cores, so a packet cost far more than on real hardware. Machines differed up to twofold in speed. These figures don't size real machines.
- Each point is one run of `velocity load --rate R --warmup 3s --duration 8s` on every generator. Rates are summed, and
  percentiles are the median generator's. The [floor](../bench/README.md#the-floor) ran on the same machines.
- Runs followed each other on a cluster that began empty, in steps of 1,500 events/s a node or more, so saturation is rough. Fresh machines are slow to
  give out memory, so a first run on them was discarded; on 300 nodes it served only 557,000 of 2.4 million a second.

## Overload

At `d70f173`, on the machines of the later 102, a steady load ran throughout, and for 90 s a second generator on each load machine.
The target's row compares these with the saturation above.

| | 3 nodes, two clusters | 30 nodes, three clusters |
| --- | --- | --- |
| offered a second, steadily and in all | 15,000 and 105,000 | 150,000 and 660,000 |
| ok answers a second in the first 30 s | 29,000; 27,000 | 299,000; 302,000; 299,000 |
| over the whole overload | 23,000; 23,000 | 274,000; 280,000; 276,000 |
| in the worst 10 s | 16,000; 15,000 | 244,000; 249,000; 235,000 |
| steady load served in the third second afterwards | 36%; 55% | 84%; 92%; 92% |
| in the tenth | 100%; 99.6% | 99%; 94%; 98% |

Nearly all the rest was refused as `overloaded` before any shard stored it. **Lasting overload makes throughput sag**, most on three nodes. Two more clusters of three, on
other machines, served 40,000 and 30,000 over 70 s.

300 nodes were overloaded only in the runs of 8 s. Offered 2.4 to 3.9 million a second, the later build served about 900,000, and 5% to 10% of events timed out.
Offered 1.2 million straight afterwards, it served 99% after 11 s. The earlier build fell to 230,000 to 420,000.

## The full data set

300 nodes and 50 generators on the later build, one run each, in this order. Runs used `--preloaded-cards 300000000`, and one generator added `--scenario attacks`.
Whatever wasn't ok was refused as `overloaded`.

| step | ok | p50 ms | p99 ms | |
| --- | --- | --- | --- | --- |
| Preload 300 million cards and 60 million devices, a fiftieth on each generator | | | | 152 to 249 s |
| 168,800 events/s for 45 s | 98.8% | 43 | over 1% refused | Nearly all refusals were in the first 2 s |
| 503,900 events/s for 45 s | 99.999% | 60 | 112 | |
| The same for 70 s. All 100 nodes of a zone were killed for 30 s, and restarted without their witnesses | 99.97% | 58 | 116 | They were ready after 2 to 8 s |
| 168,800 events/s for 80 s. One node, holding 1.5 GiB, was emptied | 99.98% | 44 | 90 | It was ready again after **30 s** |
| 168,800 events/s for 85 s, beside `fault-test record`. Another zone was cut off for 35 s | 99.6% | 44 | 111 | All 14 checks that the [record](../docs/fault-test.md) exercised pass, over 31,010 stored writes |
| `velocity audit` | | | | 2.85 billion buckets on 1,800 replicas in 17 s, and no difference |
| 168,800 events/s for 40 s, from generators with the fix `d70f173` | 100% | 52 | 105 | |
| 503,800 events/s for 40 s, likewise | 99.998% | 66 | 121 | |

Before that fix, a quiet caller limited a shard after a few slow answers. The faults weren't repeated with it. The generators checked 43 million answers,
and the longest time that one went without an ok answer was 150 ms.
