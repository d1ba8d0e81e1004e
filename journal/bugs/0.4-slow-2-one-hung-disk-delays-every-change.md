# One hung disk delayed every change of the map by 10 s

**Found by** the test of the fixes for slow disks. Release 0.4 took 3 s.

**How it showed.** Syncs hung on the first control seat. Through a sound node, `features apply` took 10.8 s, and a long list of erasures over 100.

**Cause.** A seat that has seen a change committed is given time to prove it. A hung one sees it through its peers, and can't prove it, but answers probes.

**Fix.** After 3.5 s the next seat is asked beside it, and the first confirmation counts. A refusal counts only once no seat is at work, since the first seat's own change may have caused it.

That brought `features apply` to 4.4 s, but the long list still took 112. So for a minute, changes also begin with the seat that has stood in. The list now takes 30 s, against 52 in 0.4.

**Weighed, and not built.** A status can't tell a hung disk from a slow one in time.

**Cost.** Where all disks are slow, several seats prove the same change.

**Test.** `admin.TheNextSeatIsAskedBesideOneThatMayBeHung` failed before.
