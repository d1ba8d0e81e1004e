# B14: some mistaken files loaded with exit status 0

**Found** in the list of known bugs. One form is fixed.

**A title that runs on.** Two reports were joined, and the first had no last line end. Its last key was stored as `d1Report for March`, since the row had the right width.
A last cell is now rejected if it holds the first word of the file's own title, and is followed by words that are neither a row nor that title. Quotes settle it. That costs a search of each last cell, in files with a title.
`importer.ACellThatRunsOnIntoTheNextFilesTitleIsRejected` failed before.

**The rest has no fix.** Each of these files has the very bytes of a sound one, so a reader that refuses it refuses that too.

| the mistake | the sound file with its bytes |
| --- | --- |
| Only a later part has a title, or one with another first word | The last device is called `d1Report for March` |
| A part without a header has two keys' columns swapped | Card `d2` was used on device `007`. A swap with the time, the type, an address or a number is reported, as a bad row or value |
| `007` was saved as `7` | The card is `7` |
| All amounts are whole dollars | They are cents |

We considered comparing a file with what the cluster holds, such as the size of amounts, or whether a key is known with more zeros. History is mostly imported into an empty cluster, and on any other that would be a guess.
Requiring `--scale` and a word on zeros for every file would refuse all imports that are right today.

`importer.KnownBugSomeMistakenFilesLoadWithoutAWord` shows the first three.
