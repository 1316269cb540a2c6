# Events from before `FROM NOW` held that rule's matches

A tester (a model) put a `FROM NOW` rule, and cut off a site that had earlier sent events of a key for another rule. That key's match at the other sites waited for the whole cut.

Only the sites left out what was saved before `counts_from`. The owners read an unheard site's events from the log, whichever rule they were sent for.
They now pass over the rows that were logged before that instant (`KeyTrace`). `UncountedEventTest` fails without that.

A row does not tell when its event was saved. So one that is logged later, with an earlier time, still holds its windows, since it may have come late. It does not count toward `at_least`.
