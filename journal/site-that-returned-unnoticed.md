# Alerts named a site that had come back during an outage

## How it showed

Seed 10010001000009205 of the ordeal. Staged, all 20 matches of an outage named a site that had been back for 5 s, whether the coordinators had been paused or their log had lost its majority.

## Cause

Owners keep their shards through such an outage, and with them their list of unheard sites. Nobody asks a site meanwhile. When they went on, they alerted at once, a few round trips before they heard it again.

## Fix

After over 2 s in which no team has served, an alert that leaves out one of those sites counts as lost, until they are all heard or a second has passed (`StandbyProposer.doubt`). Its owner then works it out anew, as after any lost proposal.

| option | why not |
| --- | --- |
| Count the sites as heard again | Watermarks would go back, and all alerts would wait for a long backlog. |
| Keep all effects off for that second | Clients could be shown events that the log lacks. |

## Cost

If the site is still away, the first alerts after such an outage come up to a second later. A site with more than a second's backlog is named, as ever.

## Test

`ReturnDuringAnOutageTest`. The seed holds too.
