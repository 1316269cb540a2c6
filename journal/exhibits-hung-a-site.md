# Late matches of four cards stopped their site

A tester (a model) sent one batch with 500 late matches of each of four cards, under eight rules. The site saved nothing for 3 to 25 s.

## Cause

For each match a coordinator asks for one event to show. The site answered all 16,000 requests in one task, and for each it read the key's pushed events until it met the right one.

## Fix

The requests wait in an `ExhibitQueue`, where a repeat takes no second place. Each report does one slice of that work, and the keys take turns. A turn reads the time of each pushed event once, and decodes only those that are asked for.
Dropping what does not fit would have been simpler, but a coordinator waits only 2 s for its evidence.

## Cost and test

Beyond about 8,000 requests in a lane, the rest wait for the next report. `ManyExhibitsTest` shows the slices and the turns.
