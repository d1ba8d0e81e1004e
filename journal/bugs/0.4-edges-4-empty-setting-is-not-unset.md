# `data-dir: ""` meant the current folder

**Found by** the test of files and settings as people type them.

**How it showed.** The node kept its data wherever it was started. Six other empty settings stopped its start.

**Cause.** Only YAML's null counted as unset, and the parser of flags expands an empty path.

**Fix.** An empty string is unset too, as the manual says.

**Cost.** A node that ran with `data-dir: ""` must now be given that folder by name.

**Test.** `velocity.AnEmptySettingIsUnset`.
