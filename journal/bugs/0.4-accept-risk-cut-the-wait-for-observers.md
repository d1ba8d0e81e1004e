# `accept-risk` flagged a shard that was about to resume anyway

**Found by** asking what the wait for observers can block.

**How it showed.** In the simulator, `accept-risk all` just after a power cut made a shard with three whole disks record a loss.

**Cause.** An acceptance overrode every obstacle, also the one that ends by itself. A real risk was also taken before running members could bring their later map.

**Fix.** A resume waits for its observers first, and only then sees whether it needs the acceptance.

**Cost.** An accepted risk takes effect no sooner than 2 s after the nodes' start, or 15 s if all their observers are down.

**Test.** `sim.ARiskThatIsAcceptedWhileAResumeOnlyListensCostsNothing` failed before.
