# Telling apart two maps of one version

## The problem

A cluster whose folders all go back issues its version numbers again. No node can know that, but a client that kept running has a map of the abandoned history,
and [reads the new one's values by its numbers](bugs/0.4-clients-5-proxy-swaps-values-after-a-rollback.md).

## Options

| option | why not |
| --- | --- |
| Compare a digest when the versions are equal, as peers do | They are seldom equal. The client may be ahead, or the new history may have passed it |
| Take each version from the clock, as after an accepted risk | The definitions' version is in every stored event, which would grow by four bytes. And the client stays ahead, and refused, until the next change |
| Let the cluster skip past a version that a caller shows | Any token could then change the map |
| Put a digest in every frame | It changes the request path and the link, for a fault that always ends every link first |
| Compare what the definitions mean | It needs a rule for each of fields, types, families and routing, and one more for whatever is added |
| Have the node prove its map current when a caller is ahead | It does nothing once the new history has passed the client's version |
| **Stamp each map, keep the last 32 stamps, and check in the handshake** | chosen |

The stamps are a top-level member of the map, which 0.4 keeps. So the check works before `upgrade finish`.

## What a client does

The first idea was to refuse every link to a node whose map is older. But a large cluster's client dials a shard's nodes just after it learns a new map, which is when they
are likeliest to be behind. So such a node is used if its map is an ancestor and has the client's definitions.

Stepping a running coordinator back to an older map would need care in every part that keeps something by node, shard or tombstone. The client closes its pool instead, and starts another.
A call holds the pool whose map it was made under, so it can't cross over. A needless restart, as of a client that slept through 32 maps, costs its calls in flight, and those of about a second.
