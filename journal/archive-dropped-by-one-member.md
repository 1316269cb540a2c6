# A restarted member dropped an archive that the others kept

Found by a tester (a model).

## How it showed
A long rule was deleted and put again two hours later, with its earlier events. A member that had been down in between then led, missed 5 of 5 matches, and called their keys `clear`.

## Cause
An archive without a lane was dropped once events had expired that it had not been shown. How many it had been shown depended on the member's index, and a replay indexes nothing.

## Fix
Every member fills an archive when its lane leaves with an open rule, and drops it by how far all were made to fill it. That number is appended to the archive's row, where older builds ignore it.

Members also compare more at each checkpoint. It names the version of each list, and from level 12 on eight events of each archive, the oldest among them. A member that lacks one rejects its snapshot, and fetches a peer's.
A running digest would cover every row, but archives from 0.4.0 have none, and members fill and expire theirs at different paces. Only a lack counts, so a leader that holds too little drags no follower down.

## Cost
A member that replays past a lane's end scans up to the last hour's events for it, in one step. A checkpoint takes eight seeks and about 160 bytes for each archive.

## Test
`EqualMembersTest` draws restarts, trims and changes of rules. Every simulation also fails if a member lacks what a checkpoint names.
