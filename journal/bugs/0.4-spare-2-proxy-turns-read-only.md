# A busy proxy turned read-only after a network fault

**Found by** the test of the fixes to proxies. No release had it.

**How it showed.** Its dials failed for 2 s, and it was busy as the network healed. It then answered 403 to every event, until a link was dialled again.

**Cause.** A failed dial cleared its link's role. A proxy hears of failures on its own thread, so one could come after the next dial had stored the role.

**Fix.** A failure only notes whether the token was refused.

**Test.** `pool.AFailureThatIsHeardAfterTheNextWelcomeKeepsItsRole` fails if it clears the role.
