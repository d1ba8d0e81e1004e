# A demoted cluster stored an import after its final backup

**Found by** the test of suspected bugs. Rows that went through a node which was cut off during a switch counted in the old region, while the new one said `ok` 0.

**Cause.** Only the receiving node's map was asked, when the chunk arrived. The fence stopped frames, and not offers.

**Fix.** A standby's leader refuses new events that were divided under earlier definitions, and so does a leader whose map is older than its log's fence. The origin divides them again, and asks that same map whether it may.

The first try refused them at every change of definitions, which was simpler. Under constant changes of features, the hand-back of a large kept log then didn't end (`TestSeeds/reshardrisks`, seed 2). It also put the check where it would have stopped a standby's own hand-backs.

**Cost.** A standby may log a restore's chunks twice when its features change.

**Tests.** `sim.ADemotionStopsAnImportThroughANodeThatIsCutOff` gave 11 for 1 before. The finder's script now passes.
