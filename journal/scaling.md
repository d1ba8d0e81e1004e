# Scaling on separate machines

## The questions

On one machine all nodes share its cores, so more nodes can't serve more, and a killed process loses no unsynced write. Only separate machines can answer these:

1. How does saturation grow from 3 nodes to 6, 12 and 30 of one size? The model says 1.3, 1.8 and 3.2 times. It needs 30 machines, and generators.
2. What is the p99 at a light load, beside the floor's on the same machines?
3. Does a power cut under load lose anything with the present write-ahead log and segments?
4. What do three zones 1 ms apart add?
5. Do 18 machines of eight cores serve 1,000,000 events/s, all `ok`?
