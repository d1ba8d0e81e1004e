# The garbage collector and the memory bound

**Partly superseded** by [the second engine's speed](second-engine-speed.md): the heap now has a steady room in place of `GOGC=200`. [Rare collections](rare-collections.md) has that room's present size. The limit stands.

`--memory` sets Go's soft limit to 90% of the bound, with `GOGC=200` and a small untouched ballast so that a small heap isn't collected many times a second.
Those figures were chosen, not tuned.

**A fixed limit collapsed.** With `--memory 128MiB` at 15,000 events/s on three nodes, live data passed the limit, the collector ran 1,057 times in about 45 s, replicas
fell behind and so held more in flight, and the cluster never recovered: 17% of answers were `ok`, and nodes peaked at 500 to 560 MiB.

**Now the limit follows the live heap**: after each collection it is at least 125% of it. The same load for 30 s gave 100% `ok`, 257 collections and a peak of 187 MiB. That is still
over the bound, because Raft's recent entries (35 MB here) aren't sized by it. Under 512 MiB the peak was 464 MiB. These were single runs on a busy machine, which was
busier during the first.

**It also follows the tables off the heap at once.** When it did so only after a collection, a preload of 4 million cards peaked at 268 MiB of 256. Afterwards one of 3.5 million peaked at 247.
