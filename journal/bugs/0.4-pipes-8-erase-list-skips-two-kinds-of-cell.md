# `erase --from` left two kinds of identifier

**Found by** the test of clients and connectors. Release 0.4 has it too.

**How it showed.** It exited 0, and left the account `"account"`, and one with CR LF inside its quotes.

**Cause.** Any row like the header passed for a joined file's. And the CSV library turns CR LF into LF, which only an import undid.

**Fix.** A list restores line ends too. With `--one-header`, a row like the header is a value. Without it, one is refused if it has quotes and the header has none.
One that is written as the header is still passes for that, since joined lists have those very bytes.

**Test.** `source.AListKeepsUnusualKeys` fails without the fix.
