# `--complete` and `accept-loss` vouched for windows that came later (operator-1, members-1)

**Found by** two earlier testers, separately.

**How it showed.** After a truthful `--complete` for a 1h window, a new 24h feature was `ok` 11 for a card with 20 events. Beside a 30d feature on logins, the same word
covered 30 days of payments. A field that had been declared in advance, and that nothing read, lost its gap too.

**Cause.** Closing moved every gap back to one time, the oldest event that the log takes: the longest window of any type, plus the id memory.

**Fix.** An event type's gap moves back to the start of the longest window that reads that type, and no further. A field's gap does so for each type apart.

One time for each field was the first idea, and is wrong either way. With `device` read for 30 days on logins and ten minutes on payments, the longer vouches for a month
of payments' devices. The shorter leaves a gap that an export would carry into a window which its source had whole. So the definitions, and an export's note, gained
`fields_by_type`, for what remains of a field's gap on some types.

**A sibling.** An export said how far back its log reached by the longest whole window of any type. After `--complete` had filled a month of logins, it claimed a month
of payments that had expired. It now says so for each type.

**Cost.** A cluster that is restored with a longer window than its source had on that type waits, even if the source's log happened to have the events.
Gaps that an earlier release closed too far can't be recovered. The operator's word ignores filters: it is for all events of a type.

**Tests.** `feature.ClosingAGapVouchesOnlyForWhatFeaturesRead` and `feature.ClosingTheWaitForAnExpiredLogVouchesForNoOtherType`.
