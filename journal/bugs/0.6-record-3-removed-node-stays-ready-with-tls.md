# With TLS, a node that was removed while paused stayed ready

**Found by** the check of recorded histories. It passed `/readyz` and `/routez`, and refused every call.

Its cause, fix and test are [those of the nodes that an accepted risk left out](0.6-record-2-tls-hides-that-a-shard-runs-twice.md).
