# s3-user-2: settings were dropped or outranked without a word

**Found by** a tester who followed the manual.

**How it showed.** With `null: unknown` or `"null": [unknown, none]` in a `--config` file, the import exited 0 and `unknown` became a card with 20 events.
`"null": NULL` was unset. `--token` lost to `token-file` in the file. An empty variable was an error, or meant the current folder.

**Cause.** The YAML library skips an entry whose key is a null, so our check of names never saw it. We joined every list with commas, whatever the flag's separator.
The parser ranks the sources of each flag alone, and reads a variable that is set but empty.

**Fix.** Keys, items of lists and the value of `null` are taken as written. A list is joined with its flag's separator, or passed whole.
A source that has either form of the token hides both from later sources. An empty variable is unset.

**Beside it.** `cpus: [0-5, 6-11]` was one set of CPUs. A null in a list was dropped. `null: !missing` is a tag with an empty value, and is now refused. A mapping gets a message that shows the list to write.

**Tests.** Those of `cmd/velocity/settings_sources_test.go`, which all failed before.
