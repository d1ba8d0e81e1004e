# Three leads about messages

**Found by** the tests on real processes, which had no time to follow them.

**`promote` advised `demote` when the source was demoted already.** A planned promotion loads the backup's last erasures, and refuses if that fails or takes over 8 s, as was reported with 200,000.
All refusals shared one piece of advice. This one now says to let `restore` load them. `velocity.APromotionThatLacksOnlyErasuresAdvisesARestore` hides the erasures' file, follows the advice, and failed before the fix.

**The status page said "answers stay exact" with a node down.** By its code it said so on a standby too, and during a gap, where values are flagged. The verdict is about nodes and replicas, so it now says that answers are unaffected.

**`export events` of 0.1 to 0.3 seemed to hang.** It doesn't. Each exits 1 after 20.4 s, with "this command is from before 0.4, and its export would lack the erasures; use the nodes' release".
Those commands retry any error from a replica until their `--wait` of 20 s is over. Only a refusal of their first request, for the map, would end them sooner, and other commands make the same one. Nothing was changed.
