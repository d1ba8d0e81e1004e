# Past capacity, on many machines

These questions were written before the machines were borrowed. One machine can't answer them: its nodes share cores and one disk, its power can't be cut, and 18 busy nodes starve the generator.

1. Do more than 16 nodes, past their capacity, keep the promises through power losses, cuts between zones and a lost zone? Do they then recover by themselves? Gateways and doors begin only above 16 nodes, so this needs 18, of two cores each so that three generators can fill them.
2. Can 102 nodes answer all of a load `ok`? [Release 0.6 never did](scaling.md#30-nodes-and-102), and the links and the handling of overload have changed since. It needs 102 nodes of two cores, and eight generators.
