# A rule that reaches back to expired events

A site keeps 67 minutes of events and its longest window. The ordeal put a rule with a longer window while a site was cut off for over an hour. When the site
returned, it had let some of that rule's events expire. In seed 1013160501 three alerts then said 0.930 where the reference said 0.931 or 0.932. In seed 13060663 a match had
neither an alert nor a gap. The same happens without any fault if a rule of several hours is put into a cluster that has run for longer than its cache.

| option | why not, or why |
| --- | --- |
| Keep enough for any rule. | A window may be 24 hours, so that is 19 times the disk and the replay. |
| Stop expiring while cut off. | The cache then grows for as long as the cut lasts, and the site must go on saving. An idle site also gets no message by which it could tell. |
| Give no alert for these windows. | It drops matches that the other sites prove alone, which were alerted a moment earlier, during the cut. |
| The site stays unheard for them, and the log gets a gap. | Chosen. Every alert is exact for the sites that it counts, and the outage simply never ends for these windows. |

The site names the instant from which it has all events when it opens the rule, and repeats it to every new owner. That instant follows from its log alone, so all members agree on it.
It also covers the terms of a lane, which are forgotten by the same clock.

A window of over 67 minutes is the exception. It lacks events at every site, for up to 23 hours, and a rule that is live but silent for that long is worse than one whose first
windows are partly empty. It gets the gap, and is judged on the events that are left. Each of its alerts is a true match, but the probability may be too low.
