# After a loss of the log, a webhook went back to its old address in silence

## How it showed

A tester (a model) moved a webhook of `node.json` with a put, and took the coordinators' disks away. After the restore the alerts went to the old address, and nothing said so.

## Cause

The files are offered to the empty log. The restore compared only names, and found this one.

## The first fix

The restore named every connector that ran as a file says, and each coordinator logged those that might be older. The old address still got alerts until the operator acted, and a connector that no file had was lost.
That is still so below feature level 17.

## The second

The rows need a home outside the log, and they hold secrets.

| option | why not, or why |
| --- | --- |
| In backups | Whoever may download one would see the secrets, and a change since the backup is lost. |
| Hold the files' connectors back after a loss | It stops the alerts of everyone who has only files. |
| Sites keep only a mark that a client has changed it | The old address gets nothing, but nor does the new one. |
| At the sites, under a secret that all coordinators share | There is none that sites lack, and running clusters would have to be given one. |
| **At three sites, by each coordinator, under a key derived from its own** | Chosen. That key lies outside the data folder. A stolen member can't read or forge a deposit, and an old one loses to any later row. |

A coordinator first asks a member what it holds, logs what is news, and only then writes. So an emptied log replaces no deposit.
Connectors rest while the log is new or has found a loss, until most members of those sites have answered. The `gap` would else be posted to the old address before the rows are back.

## Cost

Each coordinator asks nine members at its start and after a change, and every ten minutes if it has connectors. After a loss, or in a new cluster, delivery waits for up to 10 s if one of those sites is away.

## What is left

A change of the last fraction of a second before the loss has not been left anywhere. Nobody can open the deposits if every coordinator has got a new key as well.

## Test

`DepositorTest`, and on real processes `ClusterConnectorsTest.aSourceOutlastsARestartDuringACutAndTheLossOfTheLog`. That had demanded the restore's warnings, and now demands that the copy goes on and that the deleted webhook gets nothing.
