# A stricter version of a long rule

## The problem

Each new version of a long rule went through the whole archive, at 3.5 µs an event. Yet if it only raises a bound, no event weighs more than before, so the last version's ceilings hold for it.

## The options

We built only the last, so the rest is reasoning.

| option | why or why not |
| --- | --- |
| Let the new member keep the old one's id. | Both answer for windows for an hour, and each is pulled by itself. |
| Let `Terms` fall back on the last version's. | Coordinators read terms too, so that is a new format. |
| Read the keys that have claims of their own. | Those are the busy keys, whose reading made the tasks of 218 ms. |
| **Copy the claims** (`InheritedClaims`) | It takes one pass over the keys that have terms, and reads no event. A key under the shared claim costs no bytes. |

The copies are higher than the new bound needs, until a pull cuts them. If the giver leaves or the site's leader changes during the pass, the usual rescan does it all.
`LongLaneWorkTest` counts the rows that are read. We did not time a large archive again.
