# Programs of an earlier release

## The problem

`import`, `export`, `backup`, `restore` and `consume` do part of their work themselves, from the cluster's definitions. A JSON decoder passes over members that it doesn't know. So a forgotten binary of 0.5 left derived fields out of what it loaded, and gaps out of what it exported, and exited 0.
Release 0.6 had guarded two routes, and each of three bugs lay on another.

## Options

| option | verdict |
| --- | --- |
| Guard each route when the features use something new | That is what failed. Each new rule and each new route needs somebody to remember it |
| Refuse every admin call that doesn't state its version | The manual documents routes for `curl`, which states none |
| Refuse an earlier command on the public routes too | We tried it. The test of the next release then couldn't even ask for the map, and `velocity status` is what an operator needs in that moment. The node does all the work on those routes |
| **Refuse on every route that isn't listed as public** | Chosen. A route that is added later is refused by default |

Commands send `Velocity-Speaks` from 0.7 on. One that sends nothing is taken for 0.6, so it works until `upgrade finish` and is refused afterwards. Its reads of events show whether it is older still.

**What can't be told.** Before `upgrade finish`, an `import` of 0.5 makes the same requests as one of 0.6. It is then served, as the nodes of 0.6 beside it would serve it.

## Retiring 0.5

[As for 0.4](retiring-a-release.md), nodes open folders at cluster version 2, and their control leader logs a map at version 3. That map now gets the changes that `upgrade finish` made to the definitions.

Last time, one test of the version had to stay in the coordinator, since a caller could reach nodes whose cluster was at a retired version. Now the dialer refuses such a node in the handshake, and commands refuse such a map. So no caller tests the version any more.

These went: the rule that made 0.5's clients relay, the list of novelties in the definitions, 0.5's routes and messages for changes of the map, and the tests of the version before doors, left keys, cuts, second lenders, returning keys, chosen windows and stamps of imported rows.
So did the tests and nine planted flaws that only showed those waiting for the upgrade.

Epochs, breaks and unlabelled logs still ask whether the map is at a retired version. A stored disk may have a history without them, and the simulator makes such disks by keeping a map at version 2.
