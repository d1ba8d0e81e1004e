# s3-last-1: a new address that drops packets made the documented roll an outage

**Found by** the tester of [the changes of address](s3-core-1-to-5-changes-of-address.md), on real processes.

**How it showed.** While the nodes restarted in turn with a new `--peers`, writes were refused for about 5 s if nothing answered at the new address yet, not even with a refusal.

**Cause.** A restarted node tried the map's address only once the dial to the new one had ended, which takes the whole handshake timeout. It was ready meanwhile through the third node,
so the operator restarted that. Our tests ran on loopback, where a closed port refuses at once.

**Fix.** `link.DialAny` tries the next address after half a second of silence, beside the first. The Go client, which took its addresses in turn by a counter of its own, uses it too.

We didn't dial both at once. The former machine may still run, and would then win half of the races against its successor.

**Cost.** A successor that is silent for half a second, where it took five, can leave a node on a detour to the former machine. Its next word ends that, as before.

**Test.** `server.TheMapsAddressIsTriedWhileANewOneIsStillSilent` failed before.
