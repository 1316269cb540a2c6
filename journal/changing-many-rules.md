# Saves that cross, and files that stop halfway

## How it showed
Two people read a rule and each saved a change. Both got 200, and the first change was gone. And `rules put` of a file of 20 rules stopped at the fifth, for which the cluster had no room, with four already changed.

## Conditional changes
A rule's tag is its newest version's number and a checksum of its text, since a restored log may use a number again. The coordinator that takes the request checks `If-Match`, and puts the tag that it saw into the command.
The log compares it again in its turn. A check at the coordinator alone is not enough: three saves at three coordinators all pass it (`RuleEditsTest`).

A put whose text is already the newest passes whatever its tag. Otherwise the retry of a save whose answer was lost would be called a conflict.

## All or none
None of the rejected options was built, so this comparison is by reasoning.

| option | why not |
| --- | --- |
| Check the whole file first, then put rule by rule | A version can still be refused while it prepares, and the client can die. |
| One command with all rules | Every node compiles a new rule on a thread that also moves alerts, which is why puts are paced. At the limit of 200,000 tests that is about 4 s at once. Nor may more than 48 versions prepare together. Large files would have to be refused, and 0.1.0 took them. |
| Put the old texts back after a failure | Some rules have been live by then, and the old versions need room of their own. |
| **A set of ordinary puts that waits to be activated** | Chosen. |

Each put names its set and the set's size. The log treats the activation of a member as "ready", and activates all when the last is. A ready member no longer counts against the 48, so a set can be any size.
A version that was never live leaves no trace in the lanes, so a failed set costs nothing afterwards. All of this is one row for each rule, and `ChangeSet`.

## What it costs
The first rules of a file that takes long to put stay `preparing` for more than the usual minute. A catalog that a site brings back after a restore has no sets, so its preparing versions become live one by one.
A put that only cancels an earlier preparation takes effect at once, whatever becomes of its set.
