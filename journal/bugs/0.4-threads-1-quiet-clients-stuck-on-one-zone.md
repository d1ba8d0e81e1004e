# Quiet clients whose links all led to a cut-off zone stored nothing

- **Found by** a test of 400 quiet clients on 30 nodes: some stored nothing for up to 15 s while one zone of three was cut off.
- **Cause.** A relay kept links to its first three nodes, which could share a zone, and did if the client named one. Nodes that answer `no_majority` aren't down, so no other was dialled.
- **Fix.** If the three share a zone, it keeps a fourth link, to the first node of another. Dialling only after a refusal would fail the calls that come meanwhile.
- **Cost.** One more idle link for each such client.
- **Test.** `TestACallerHasALinkBeyondItsZone`. The run on 30 nodes wasn't repeated.
