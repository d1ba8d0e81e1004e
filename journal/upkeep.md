# Tidying without changing behaviour

The protocol's files were split and their conditions named while other changes were still landing, so tests alone were a weak check:
most reorderings of a rule pass most seeds. The simulator gives a stronger one. `Report.Trace` hashes every answer and its time, so 36
seeds of all kinds were run before and after each step on the coordinator, the shard, the node and the views, and had to give equal reports.

| found | cause | fix |
| --- | --- | --- |
| 11 of the 15 planted flaws no longer fitted the code | they are patches, and `patch` placed two by guesswork | refitted; `plant.sh` allows no fuzz |
| the flaw "a duplicate is acknowledged before the sync" went uncaught | once calls marked their copies, the scenario's two calls were two rows | the scenario makes the coordinator resend |
| an importer test failed when the minute or second was 41 | it replaced the card `41` in a line that also held the time | it matches the whole cell |

## The archived data folders

A real server can't open an old folder and give the same counts for ever: windows pass, and logs expire. Windows of years would leave the
short windows untested. So the folders are written and read on the simulated host, whose clock starts on one date in every run. That
leaves out `identity`, which only the server writes.

A node that can't read its views rebuilds them and still gives the right counts, so the test also fails on any warning, and requires each
batch view to be kept. A second test deletes the write-ahead logs, to show that the last event is nowhere else.

## The time of CI

From cold caches on two cores, building the linter took 136 s, linting 91 s and the simulator 127 s. conda-forge's linter would save the
first, but is three releases older. The simulator's profile is flat, so its seeds stayed as they are.
