# A backtest and `explain` let an event see its own carried copy

**Found by** the test of the counting rules, on 0.6.

**How it showed.** Twenty cards paid once, and each reply had `null` for a lifetime `first_seen` with `exclude_current`. Eight days later, a backtest of the export gave half of them a value, so a first visit looked like a repeat.
`explain --event` listed two imported copies that nobody had sent, and gave the payment's own amount as the largest before it.

**Cause.** A carried copy's id spells a hash under the cluster's secret. A backtest has no secret, so it took the copy for another event, which arrived at about the same time.
`explain` did know them for one event, but took the carried copy for the one that was scored if that had the earlier arrival.

**Fix.** The backtest has one more pass, which is empty unless the input has carried copies. It sorts the touches of lifetime keys by key and time, and drops a carried one if an original there gives each feature the same amount.
`explain` takes no carried copy for a scored or a sent one, doesn't count one before its original arrived, and lists the event under its own id while the log has that.

| option | outcome |
| --- | --- |
| The export leaves out a carried copy whose original it has | Not built. It is exact, but does nothing for the exports that 0.6 wrote |
| Drop the copy when its key is counted | Not built. The original may come later in the key's order, and the verdicts of an id's other copies have been worked out by then |
| Match by key and time alone | Not built. In a history of whole seconds, another event of that second would hide an expired maximum |
| **Match by key, time and amount, before copies are judged** | Chosen |

**Cost.** One more item on disk for each lifetime key of a row that is no younger than the newest carried copy.

**Left.** If an id's first copy has expired and a later one with another time or amount hasn't, the later one sees the carried copy. Those are replays at the input's start, of which the manual warns.

**Tests.** `backtest.NoEventSeesItsOwnCarriedCopyOrLacksAnothers` and `sim.AnExplanationTakesNoCarriedCopyForItsEvent`.
