# Renewing certificates

## The problem

All certificates of a deployment end on the same day, with its authorities. Nothing issued new ones but `insitu replace`, and nodes read them only at their start.

## Options

| option | against |
| --- | --- |
| A new authority | It takes three rounds over all machines, in order: trust both, change the certificates, drop the old. A machine that is missed is cut off. |
| New keys under the same authority | Secrets must be copied again, and two files must change together. Peers also [close the old key's connections](certificates-cannot-be-revoked.md) once they see the new one, which may be in an election. |
| **The same keys and names with a later end, for the authorities too** | A key that has leaked stays good. `insitu replace` is for that. |

Only the last was built. Old and new certificates are each valid under the old and the new authority, so the order of copying can't matter. One rule had to change:
a later certificate now ends an earlier one only if its key differs.

A node compares the files' contents every 2 s, and checks a changed set as a peer would before it uses it. `IdentityTest` renews every two seconds or so while the bench checks every promise.
