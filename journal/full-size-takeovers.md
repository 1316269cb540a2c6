# Takeovers at the full size

[The last probe](full-size-with-a-line-scheduler.md#the-second-probe-takeovers-in-the-second-window) collapsed after takeovers in a storm's second window. The rig has at most a third of the keys, and its sites share a few cores, so they fail first.
So we ask many machines:

1. Does a load now end while the storm goes on, and how soon are alerts on time again?
2. Is every alert right through those takeovers?
3. What do calm traffic and the storm cost on the wire, with all headers?
