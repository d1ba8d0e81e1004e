# K36: each Helm pod can read every node's key (open)

**Found** in the list of known bugs. The rendered chart mounts the whole Secret in every pod.

**Cause.** A StatefulSet has one template for all its pods, and a volume can't name a Secret, or a key in one, after its pod.

We built none of these:

| option | outcome |
| --- | --- |
| `subPathExpr` with the pod's name | Kubernetes never updates such a mount, so a renewed certificate would need a restart |
| A sidecar that copies the pod's own files | The node's container would see only those, though the pod still holds all. The image has no shell, so it takes a new command |
| A StatefulSet and a Secret for each node | A real fix. Pods and volume claims get other names, so installed releases need a migration, and no pod of this chart has ever been started to try one |
| A CSI driver that issues a certificate to each pod | A real fix, but the chart would depend on that driver |

**Test.** `deploy.APodCanReadOnlyItsOwnKey` is expected to fail.
