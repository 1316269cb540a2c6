# An edit that dropped a list, or added `FROM NOW`, forgot a rule's history

A tester (a model) narrowed `t IN LIST hot OR t IN LIST cold` to its first half. The `FROM NOW` rule counted anew, although it needed no other events. A reader of the code (a model) found the same for
adding `FROM NOW` to an unchanged long rule.

## Cause

A lane begins anew when one of its lists is first filled, so all its rules had to test the same lists. And a version took an instant over only from one that had said `FROM NOW` too.

## Fix

From feature level 13, a long lane's lists are those of its selection (`Lane.lists`), and a later version of the same rule may test fewer. Other rules still join only a lane with their own lists, so none waits for another's.
The version lags once more if the list that it has dropped is then first filled.

A version that adds `FROM NOW` to a long rule, and needs no other events, counts from 0 like a cluster's first rules (`LaneChoice`).

`RuleMeaningTest` shows the instants at levels 12 and 13, and `FirstFillingTest` the alerts.
