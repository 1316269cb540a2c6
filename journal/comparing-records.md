# Finding a coordinator whose records differ

## The problem

[A bug](premise-on-the-heap.md) of 0.8.0 could give one coordinator other records than the rest. Its files were sound and its Raft log was right, so nothing noticed. It stayed ready, and handed its store to whoever needed a snapshot.

## Options

| option | why not, or why |
| --- | --- |
| Compare the last record's checksum, which covers the size of all before it. | Refused alerts are proposed again. Both logs then hold the same alerts in another order, and end alike. |
| Keep a running hash in the state, and log it. | It shows only what happens from level 16 on, and not what 0.8.0 has left. |
| Hash the whole store. | Replicas rightly differ in the sent events that they were spared, and in the columns for searches. |
| **Ask the voters for a digest of a range of records.** | It covers all that is served, needs no entry in the log, and works for mirrors too. |

Each coordinator walks through the alerts and the shadows in ranges of 16,384 offsets, one a second, from the newest back. It then follows new records every 30 s. Whole ranges are the same for all, so a voter reads each once.

The verdict is for one range. Over the whole log, two voters that are wrong in different places would leave the third without a majority. If all three differ in one range, all go by the first.
A coordinator that differs twice in a row answers 503, and starts anew: a voter from another's snapshot, and a mirror from nothing. A reader who has taken wrong records from it still holds their `seen`, and so can show the log a loss.

## What it leaves out

- It begins at level 16, since 0.8.0 does not know the question.
- A coordinator serves while it compares. After a start, an old difference in a store of 10 GB is reached within 17 minutes, by arithmetic.
- Two voters that differ can't tell who is right while the third is away.
- Restored records are not compared, as each coordinator adds them at another moment. Nor are cases and lists, which are rebuilt along with the records.

## What went wrong

The first version went on serving for the second between the verdict and the restart, since a read looked only at the Raft log's health. `DivergenceTest` showed that.
And a restart in the middle of the rebuild would have loaded the wrong snapshot again, which a tester (a model) saw in the code. A voter now keeps its rejection until it has another snapshot (`RottenSnapshotTest`).

## Cost

After each start a coordinator reads its records once, at about 10 MB a second. While alerts come, it sends each voter a question of under 40 bytes every 30 s, and gets an answer of under 50. A log without new records sends nothing.

## Tests

`RecordComparisonTest`, and `DivergenceTest`, in which a voter and a mirror start with two records swapped.
