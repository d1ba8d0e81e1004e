# An erasure succeeded and missed its identifier (operator-6, -7)

**Found by** an earlier tester. `{"fields": {"card": "a", "card": "b"}}` got 200 and erased only `b`. `erase` of a Latin-1 key exited 0, and the key counted on.

**Cause.** Admin bodies went through `encoding/json`, which keeps the last of two equal names, matches keys in any case, ignores what follows the object, and turns stray bytes into U+FFFD.
The client's encoder mended them too.

**Fix.** The erasure, its preview and `explain` read their bodies with the decoder of reads, and answer with its codes. The client writes values byte for byte.
A list of tombstones between nodes was cut at 64 KiB without an error, and is now read whole or refused.

**Wrong guess.** With both ends fixed, the script still failed. The flag parser passes every string argument through JSON, so the key was mended before the command saw it. It now has a decoder that keeps the bytes, for all flags and arguments.

**Cost.** Some mistakes on these three routes have another code, such as `unknown_field` or 413 `too_large`, in place of `invalid_request`.

**Tests.** `velocity.AnErasureTakesAllThatItIsAskedToOrNothing` and `velocity.CommandsTakeAKeyByteForByte`. Both failed before.
