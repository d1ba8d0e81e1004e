# K36: each Helm pod could read every node's key

**Found** in the list of known bugs. The rendered chart mounted the whole Secret in every pod.

**Cause.** A StatefulSet has one template for all its pods, and a volume can't name a Secret, or a key in one, after its pod. Only a mount's subpath can, and Kubernetes never updates such a mount.

**Fix.** We had ruled subpaths out because a renewal must need no restart. But only the key is private, and only the certificate has to change.
So the pod's key is a subpath, which `serve --tls-key` names. The certificates, the authority, the secret and the tokens are an ordinary volume, which lists no key. `velocity certs --keep-keys` renews a certificate for the same key. The Secret is as it was.

| rejected without a trial | why |
| --- | --- |
| A sidecar that copies the pod's own files | The pod would still hold all the keys |
| A StatefulSet and a Secret for each node | Pods and volume claims get other names, so installed releases would need a migration |
| Keeping keys by default | Outside Kubernetes a renewal ends the use of a stolen key, at no cost |

**Cost.** A new key takes a new pod. A renewal without `--keep-keys` isn't loaded until then, and the node logs that.

**What stays.** The machine that runs a pod is given the whole Secret, so its root can read every key.

**Tests.** `deploy.APodCanReadOnlyItsOwnKey` works out from the rendered chart which files a pod sees, and failed before. `security.ANodeWhoseKeyNeverChangesIsRenewedWithoutARestart` tests the node's side. No pod of this chart has been started, so the mounts follow what is documented of Kubernetes, and weren't tried.
