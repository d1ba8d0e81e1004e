# Different keys shared a counter (clients-1, user-2)

**Found by** two earlier testers, on real processes. `-0` and gRPC's field names were leads in the list of known bugs.

**How it showed.** Five cards `"tok\udc80"` to `"tok\udc84"` read `ok` 5 on one counter, and their device had one distinct card. Stray bytes did the same,
but only in a string that also had an escape.

**Cause.** The JSON library puts U+FFFD for whatever it can't decode, and says so in an error that we dropped. A test even expected the U+FFFD.

**Fix.** Stray bytes stay as they are, beside escapes too, so HTTP, gRPC and the Go client agree on the key. Half a surrogate pair is a bad value, with its warning.

We thought of keeping a half pair as three bytes of its own. But a key that was cut inside an emoji usually had a counter to itself, under the mended hash, and would
have read `ok` 0 after the upgrade. No other interface could have named it either. Stray bytes can't be made a bad value like that, since gRPC stores such keys and an erasure has to name them in JSON.

**The leads were both real.** The number `-0` was another key than `0` and `-0.0`. A field name that isn't UTF-8 came back inside gRPC's error, where it can't be encoded:
a call got `UNKNOWN` in place of `INVALID_ARGUMENT`, and a stream got a reply that a usual client can't decode.

**Cost.** A key that came over HTTP with both a stray byte and an escape, or as the number `-0`, has another hash now. Sent that way, it is flagged like a respelled email until its window starts after the upgrade.
We don't flag every key that isn't UTF-8, since a caller with binary keys would then have no `ok` value for a month. An erasure leaves the mended hash, which other keys share. Strings without an escape take the same path as before.

**Tests.** `TestAKeyDoesNotDependOnHowItsJSONWasWritten`, `TestHalfASurrogatePairIsABadValue` and `TestANameThatIsNotUTF8IsAMistakeThatAnyClientCanRead`. All three failed before.

## The importer

`--encoding`, and a byte order mark of UTF-16, went through decoders that put U+FFFD for what they can't read, and report nothing. The check for UTF-8 came after them.
`--encoding utf-8` now decodes nothing, and in any other encoding a row with U+FFFD is rejected. So a real U+FFFD loads only from UTF-8. `TestTextThatCannotBeDecodedIsNotMended` failed before.
