# B14: some mistaken files loaded with exit status 0

**Found** in the list of known bugs.

**A title that runs on.** Two reports were joined, and the first had no last line end. Its last key was stored as `d1Report for March`, since the row had the right width.
We looked for the first word of the title there, but that [rejected sound rows](0.4-files-3-title-word-rejects-sound-rows.md).

**None has a fix.** Each of these files has the very bytes of a sound one, so a reader that refuses it refuses that too.

| the mistake | the sound file with its bytes |
| --- | --- |
| A title runs on | The last device is called `d1Report for March` |
| A part without a header has two keys' columns swapped | Card `d2` was used on device `007`. A swap with the time, the type, an address or a number is reported, as a bad row or value |
| `007` was saved as `7` | The card is `7` |
| All amounts are whole dollars | They are cents |
| A file is cut in its last cell, after `12` of `1200` | The amount is 12, and the last line end is left out, as CSV allows |
| A bit flips in a Parquet footer that states a thing [only once](operator-13-parquet-footer.md), such as a scale | The amounts have that scale. A footer has no checksum |

We considered comparing a file with what the cluster holds, such as the size of amounts, or whether a key is known with more zeros. History is mostly imported into an empty cluster, and on any other that would be a guess.
Requiring `--scale` and a word on zeros for every file would refuse all imports that are right today.

`importer.LimitSomeMistakenFilesLoadWithoutAWord` shows each but the cut, which [now gets a warning](../joined-files.md). A title that runs on is [refused](../assumptions.md#mistaken-files) if the first part has a title too.
