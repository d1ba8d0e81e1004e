# Derived fields, and wider filters

**Problem.** Card schemes' retry rules count by card and amount, and by one of two codes. Card testing is counted by the first digits of a number, and abuse by an email's domain. Callers had to send each of these as a field of its own. `mcc: [3000-3999]` passed as one label, and so left its feature at 0.

**Decision.** Prefixes and domains are derived on intake, as networks are, and stored like any other field. Filters stay pure functions of one copy. So the counters, the log and the audit needed no change.

## A call that is under way when a derived field is added

A call that began under older definitions is encoded again under the new ones. Its identifiers are hashes by then, so nothing can be derived from them.

| option | verdict |
| --- | --- |
| Store the event without the field | A client with an old map could do so long after the backfill, and an `ok` count would be too low |
| Refuse such calls | Every call in flight would fail once, for a change that promises to disturb none |
| **Keep the spellings of keys and emails until the call ends** | Chosen. Every call copies about 100 more bytes, within its own memory |

## Edges

- **An email without an `@` has the empty domain.** If it had none, a fraudster could escape a count by spoiling an address. An import of an export would also take each such row for one whose source hadn't declared the field, and flag the feature.
- **A value that is shorter than its prefix is taken whole,** as SQL's `left` does. A read can therefore give just the prefix.
- **`any` withdraws an event only if each of its items has a value that fails.** An absent field takes nothing back elsewhere, and the other choice would let a revision about one code undo what another code had counted.
- **A range needs rising numbers to be refused.** `12345-6789` and `100-0001` are postal codes, and files with them still load.
- `description` and `owner` wait for the upgrade's end, since a node of 0.5 would drop them and then differ from its peers. Unlike the other new keys, they don't make old clients send their calls through a node.
