# Nearly all rules lag during a cold load (open)

**Found by** [the sixth run at a large carrier's size](a-large-carrier.md#the-sixth-run), once.

**How it showed.** Under 24 rules, a location's loss in a surge ended in a cold takeover. 23 rules came to lag, the main one among them. A minute after the surge they still did, and 1,860 checked alerts had not come.

**Likely cause.** The governor waits 20 s for a load, and then lays its delay on the rules, although a hold does not shorten a load. That is from the logs and the code. We have not repeated it.

**Fix.** None yet. A load's own work should not count as a delay.

**Test.** None.
