# Old payments backdated a lifetime on logins

**Found by** the test of a newcomer's tasks, on real processes.

**How it showed.** A history had five years of payments and 30 days of logins. After `import --complete`, a feature on logins claimed five years.

**Cause.** The import kept one earliest time for all rows.

**Fix.** It keeps one for each event type. A feature goes back as far as all its types do, and stays if one has no row. An export still speaks for all types, since its note says what it holds.

**Cost.** One look-up in a small map for each imported row. Nothing shows which clusters of 0.6 were affected, so the upgrade raises `since` in all that have several types and have closed a gap.

**Test.** `importer.ACompleteImportDatesEachLifetimeByItsOwnTypes`.
