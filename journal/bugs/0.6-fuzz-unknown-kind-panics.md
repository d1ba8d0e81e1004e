# Stored definitions with an unknown kind of feature caused a panic

**Found by** the fuzz target that puts one odd value in a backup's manifest, once we tried it on every value in turn.

**How it showed.** With a feature of kind 33, reading the manifest's definitions indexed past the table of kinds. A node's map is decoded by the same code.
A checksum guards both, so it takes a writer's mistake or a later release's kind.

**Cause.** `draft.link` did check the kind, but only after it had asked whether the group has room for the feature, which looks the kind up.

**Fix.** The check comes first, and the definitions are refused as malformed. It costs nothing.

**Test.** `feature.StoredDefinitionsWithAnUnknownKindAreRefused`, which panicked before.
