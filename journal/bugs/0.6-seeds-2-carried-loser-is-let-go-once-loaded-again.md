# A carried loser was let go once it had been loaded again

**Found by** tracing seed 301956 of the seeded test of lifetimes in two regions, whose played judge had this mistake for a `max`. The real one had it for a `last_seen`. It was shown on one replica's counters, and not on real processes.

**How it showed.** An event has two copies, and the later one would be its key's `last_seen`. Both are carried. A restore brings the loser again, and some days later the log has neither. When another restore brings the loser, a recount takes it for an event. So the value is too late by the difference between the copies.

**Cause.** The judge leaves a row to any equal one that was logged later. But it keeps a loser only if that was carried, or came before its winner. The restored row was neither, so it passed for a tip.

**Fix.** Only a carried row can stand for a carried loser.

**Cost.** Such a loser and its winner stay in the log, as they do if nothing is loaded again. No format changes.

**Test.** `counters.ACarriedLoserIsKeptThoughItIsLoadedAgain`.
