# A second `init`

**Problem.** On emptied nodes whose other members are down, `init` founded a second cluster that counted from zero and said `ok`. [Nothing on the nodes can tell](bugs/0.4-B13-init-on-emptied-nodes.md) that from a first founding, so the evidence must be outside them.

## Where the evidence goes

| option | outcome |
| --- | --- |
| Each node notes it beside its secret | Not built. That folder is read-only under systemd, Docker and Helm |
| The user's home folder | Not built. A pod has none that lasts, and trials on one machine, which reuse the default name, would refuse each other |
| `velocity certs` makes a ticket that `init` uses up | Not built. Credentials from earlier releases, or from another authority, have none |
| **`init` leaves a note beside its credentials** | Chosen. They outlast the nodes' disks, and a second founding needs the same ones |

The note has the cluster's name in its own, since one folder may serve several clusters. It is written after the founding, so an `init` that timed out can simply be repeated.
`init` on a founded cluster writes it too. That covers an interrupted run, and clusters from before the note.

## A read-only folder

A warning would have left the worst case open: a start-up script on a node, whose credentials are mounted read-only. So a folder that takes no note needs `--again` or `--note-dir` the first time as well.
The Helm chart ran `init` inside a pod, with just such a folder. It now prints a port-forward, and runs `init` beside the operator's own `creds`.

`velocity dev` is unchanged. It founds only a folder that it has just made.

## When to refuse

A note alone is no reason to fail: on a cluster that is founded, `init` must exit 0, even through an emptied node that has yet to hear from its peers. So the command takes the usual steps as a dry run, and refuses only at the step that would found.
The dry run is a GET, and not a parameter, because a node of 0.5 would pass over a parameter and found the cluster.

**Left.** Without TLS there are no credentials, and no note unless `--note-dir` is given. A copy of the credentials from before the founding has none either, and `POST init` keeps none.

**Test.** `growth.ASecondInitWithTheSameCredentialsNeedsAgain`.
