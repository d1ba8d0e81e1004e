# Quiet clients whose links all led to a cut-off zone stored nothing

- **Found by** a test of 400 quiet clients on 30 nodes: some stored nothing for up to 15 s while one zone of three was cut off.
- **Cause.** A relay kept links to its first three nodes, which could share a zone, and did if the client named one. Nodes that answer `no_majority` aren't down, so no other was dialled.
- **Fix.** If the three share a zone, it keeps a fourth link, to the first node of another. Dialling only after a refusal would fail the calls that come meanwhile.
- **Cost.** One more idle link for each such client.
- **Test.** `TestACallerHasALinkBeyondItsZone`. The run on 30 nodes then passed alone, and failed on a crowded machine. Since [calls leave a node that flags](0.4-relays-1-short-deadlines-never-leave-a-cut-off-zone.md), it has passed its one run, on four cores.
