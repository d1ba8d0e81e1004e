# A needed node put off the collection that would have grown its room

**Found by** the runs on 102 machines, before the release.

**How it showed.** Under a sudden load, release 0.6's nodes took many page faults for 20 s, and then [served nearly all of it](../past-capacity-on-many-machines.md#which-change). This build's were still taking them after 45 s.

**Cause.** A new or quiet node has little room in its heap. Its first collection under load has more room touched in the background.
But a node [puts collections off](../collecting-in-turn.md#putting-it-off) while its shard has no spare, and under an overload some replica has often just stepped aside.
One node thus went from 50 to 870 MB without a collection, and its requests faulted all those pages in.

**Fix.** A collection that would grow the room waits only for its turn.

**Cost.** A survivor that was quiet until then collects twice soon after the load comes, as in 0.6.

**Test.** `machine.ANeededProcessPutsOffNoCollectionThatWouldGrowItsRoom`.
