# A node that was cut off had half of a relayed burst refused

- **Found by** the test of clients: with one node cut from its peers, the proxy refused 202 to 276 events of 500 every two seconds.
- **Cause.** A second try after a flagged answer was charged to the allowance for hedges, and a call that found it empty ended at once.
- **Fix.** An event that was refused wherever it went goes to the next linked node free of charge. No node is working on it, so it is no second copy.
- **Not chosen.** Waiting for the allowance would hold every call until its deadline while a shard is down.
- **Cost.** When every node refuses, an event is sent to each linked node once: 600 sends for 200 events, against 224. The effect on an overloaded cluster wasn't measured.
- **Left.** A read's answer doesn't say whether its node did any work, so a flagged read is still charged, as is an event whose outcome is `unknown`.
- **Tests.** `TestABurstThatOneNodeRefusesIsStoredThroughAnother` (176 of 200 failed before) and `TestAnEventThatEveryNodeRefusesEndsAfterOneTryAtEach`.
