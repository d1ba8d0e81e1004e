# A link into a folder such as `run_id=7` stopped an import

**Found by** the test of the last fixes to imports.

**How it showed.** `latest/a.csv` was refused for an undeclared column. A link to `type=full` overrode `--type auth`. 0.4 loaded both.

**Cause.** [A target's folders](0.4-pipes-11-link-loses-a-partition.md) were judged like written ones.

**Fix.** They are passed over if their name is undeclared, or if they give an undeclared type beside `--type`.

**Test.** `source.ALinkMayLeadThroughFoldersThatAreNoPartitions`.
