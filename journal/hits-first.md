# Hits first, and a window for the pulls that can wait

## The problem

In a small storm with changes of rules, two cuts and three takeovers, about 400 alerts were late, by up to 33 s. And at the full size,
a site's return from a cut of 14 minutes [put a neighbour's line 12 s behind](full-size-on-limited-lines.md#the-run).
