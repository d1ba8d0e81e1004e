# Credentials that an editor had saved were refused without a cause

**Found** by saving each kind of file that users write in other encodings and line ends.

**How it showed.** A `tokens` file with lone carriage returns was read as one comment, so every caller was refused. With a byte order mark, as PowerShell writes, its first line was malformed, and `ca.pem` held "no PEM certificate".

**Fix.** Those files and a caller's token are read through one function, which heeds the mark and takes any line ends.

**Left as it is.** A mark in the hashing secret is part of the secret, since some cluster's hashes may depend on it. A cluster refuses an export of another secret, and says so.

**What else was tried.** CSV and JSON Lines for import, the feature file and the settings file gave the same result, or a message with the cause. A key in decomposed accents or with a no-break space is another key, as it is live.

**Test.** `security.TokensAndAuthoritiesAreReadAsEditorsSaveThem` failed before.
