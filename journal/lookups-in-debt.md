# Known hits got no lookup for 80 s

Seed 20970000077102 with `--apart` ended with 27 alerts missing. They came 7 s after the run would have ended.

## Wrong guess

Its scans come in parts of 64 bytes, so we had put that down to a slow load, and listed it as the simulator's doing. But a key whose known events make a hit is meant to need no load.
The diary showed that no lookup was sent from the fourth second of the takeover on, and a dump of the owner showed why.

## Cause

`LookupBudget` charges a lookup when it is answered. The first burst was admitted while the debt was nothing, and its answers brought about 220 kB against a slack of 2 kB. Known hits were looked up only below six times the slack, and the debt fell by 2 kB a second.
The real slack is 1 MB, and comes back at 35 kB a second, so a burst of large keys does the same there. That broke the rule that work which ends a wait has a guaranteed share.

| option | verdict |
| --- | --- |
| Cap the debt | Each repayment would let a further full burst in, so lookups would again have no bound in a storm of hits. Not built. |
| Charge a guess in advance | Nothing tells a key's size before its lookup. Not built. |
| While lookups are rationed, one round of up to 16 known hits in each beat, whatever the debt. **Chosen** | The seed has all its alerts, and none is late. Seed 12000000070023, which had lacked up to 95, has all too, and its slowest takes 5 s in place of 144. |

## Cost

At most one further message to each site in a beat, and only while no other urgent round is under way. A key is looked up once, and its snapshot would have brought the same bytes. It was not timed at the full size.
