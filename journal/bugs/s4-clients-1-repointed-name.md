# s4-clients-1: links stayed with a machine that was given up, after its name was repointed

**Found by** a tester of the clients, on real processes with a hosts file each. The last release does it too.

**How it showed.** A node hung, and an empty one took its DNS name. The old machine woke while one peer's resolver still had its address, and took that peer's dial.
Everything looked healthy, and at the next fault 0 of 27 writes were stored. Go clients did the same.

**Cause.** A name was resolved only in a dial, and the outdated process answers keep-alives for good. [The same bug for addresses](s3-core-1-to-5-changes-of-address.md) was mended by comparing their text.

**Fix.** Each process looks up the names of its open links in turn, and ends a link whose address isn't among the answers. A failed look-up changes nothing.

| option | why not |
| --- | --- |
| Each link looks up its own name | A caller of 300 nodes has 2,400 links, which would flood the resolver |
| A node that isn't ready ends its links now and then | It would break the copy of a node that is catching up |
| Look up only after a refusal | Peers' links carry no refusals, so it would take two mechanisms |

**Cost.** One look-up every 2 s in a process that dials by name. With 300 names a turn takes ten minutes. A name whose answers leave out some of its addresses makes its link redial once a turn.
The admin client's idle HTTP connections aren't watched.

**Test.** `link.ALinkLeavesAMachineThatItsNameNoLongerLeadsTo` failed before.

## Half an answer ended every link (s4-net2-1)

"A failed look-up changes nothing" was false. The fix's tester had a name server fail A queries and answer AAAA. Go's resolver hides the failure of one family, so every IPv4 link looked repointed, and a healthy cluster refused all writes.
The watch now asks for the link's own family alone, with strict errors, so that a failure under one search suffix doesn't fall through to the next either. The test checks the family.
So a name that moves from IPv4 to IPv6 alone isn't followed while the former machine answers.

## So did a wildcard (s4-last1-4)

Strict errors stop only at temporary failures. The next tester had the first search suffix refused, a later one had a wildcard, and every link ended again.
Both finds had one cause: the resolver's word alone ended a link that worked. A link now ends only once its node has answered a new dial. The test has that case too.
