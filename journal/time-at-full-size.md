# Where the time goes at full size

## The question

One machine holds a fifth of the customer's cards, and its three nodes share one disk. So it can't answer this, which is written before the machines are borrowed:

**With 300 million cards and a disk for each node, what do calls take at the peak, through a large merge, a lap, and a node's death and return? Where does the machines' time go, and which are last?**

By arithmetic a copy of the data takes about 90 GB, and a lap needs room beside it. A machine has about 24 GB, so that is six shards, or 18 nodes.
