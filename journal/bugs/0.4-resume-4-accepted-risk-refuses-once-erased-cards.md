# An accepted risk had every once-erased card refused

**Found by** the test of resumes. All nodes ran 0.5, before `upgrade finish`. After `accept-risk`, a new event of a card that had been erased long before was `refused`. Flagging losses had caused that.

**Cause.** A new event can't be told from the replay of a lost one, so it is refused if a lost event may be older than the erasure. Release 0.4 can't read a shard's account of its loss, so none was sent, and the loss had no age.

| option | outcome |
| --- | --- |
| Store the event | Not built: a replay would undo the erasure |
| Send the account only to peers that have said that they read it | Wrong on paper. One may just have gone back to 0.4, which would take it for a lost shard |
| A new kind of message | Not built: 0.4 drops the rest of the frame, and logs a warning |
| **A second request that asks nothing** | Chosen. Release 0.4 passes it on, and never grants it |

**Fix.** That request carries the shard and the time. So a loss has its age and its keys before `upgrade finish` too. It then no longer covers another shard's loss that a leader of 0.4 has overlooked, so each names its requests.

**Cost.** One more small message for each request.

**Tests.** `sim.ALossBeforeTheUpgradeEndsLetsEarlierErasedIdentifiersBeUsed` failed before, and the script now stores the event. `control.OneShardsLossDoesNotStandForAnothersThatWasOverlooked` guards the last part.
In three mixes of six real nodes of both releases, none dropped a frame.

**Left.** A loss that really has no age, as when all of a shard's logs are gone, or a leader runs 0.4. The ids that would tell a replay were lost, so no fix exists: `sim.LimitALossOfUnknownAgeRefusesErasedIdentifiers`.
