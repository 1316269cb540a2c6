# The full size, with a line scheduler

[The last run](full-size-on-limited-lines.md#the-run) made 868 alerts late when a cut site returned. The simulator now keeps such alerts on time, but it has a twelfth of the keys at most, and no real socket buffers.
So we ask many machines:

1. Do other alerts stay on time when a site returns from a cut of a whole window, in a storm?
2. How late are alerts when a coordinator, and then the whole active location, dies in the storm's second window?
3. What does the storm cost on the wire, now that requests are gathered and the log is coded anew?

Sites of one member can answer all three, so the first run is a probe.
