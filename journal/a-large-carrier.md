# A large carrier: 1,000 sites and 300 million phones

## The questions
The rig can start 1,000 sites, but their calls fill its cores: with 330,000 events a second on four, all were named within 30 s. So we ask many machines:

1. Do 1,000 real sites and 300 million phones' standing claims fit three coordinators a location, and what do they cost in cores, heap and bytes at 350,000 events a second?
2. What gives way first in a surge to 3 million, with records that are late and repeated, five sites away and ten slow?
3. What do 200 rules cost there?

Sites of one member can answer all three. A few small machines rehearse the commands first.
