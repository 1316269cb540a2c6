# A paused coordinator carried out a change of a rule long after it was given up

## How it showed

An independent tester of the clients found it on real processes. One coordinator was paused for 20 s. `insitu rules delete` got no answer from it, asked the next one, and succeeded. So did a `rules put` of the same name.
The first coordinator then woke, read the abandoned request from its socket, and deleted the new version. Later matches had no alert and no `gap`.

## Cause

A change was dated when a coordinator got round to it, and applied to whatever version was there by then.

## Fix

A change carries the earliest and the latest instant at which its request may have arrived, which after a pause are the start of that pause and the moment of reading. The log remembers the latest instant for each rule, also of a put that changed nothing,
and ignores a put or a deletion whose earliest is over half a second before it. (It first remembered the earliest, and a second tester got round that with two pauses in a row.) So it does not matter where in the coordinator, or on the way to the log, the change was held up.

A try that is held up in the network or a proxy looks new when it arrives. So `insitu rules` reads cluster time first, and sends it as `Asked-At` with every try, which then dates the change. An independent tester noticed that the console did not. It does now, and `ConsoleTour` checks that.
The same header tells a repeated deletion from one of a rule that is not there. Before, `rules delete` exited with 2 if its first try had taken effect and the answer was lost.

## Test

`RunningClusterTest.aTryOfAChangeThatAProxy…`, `RuleChangesTest.aRequestThatWasHeldUp…`, `aChangeThatWasHeldUp…`, `aChangeAtACoordinatorThatHasJustWoken…` and `aPutOfTheTextInForce…`, and `ArrivalClockTest.aRequestThatIsReadAfterAPause…`.

## Cost

Two more times in two commands, and a row for each name of a rule. For a few seconds after a pause, a coordinator answers 503 to a change of a rule that was changed since that pause began.
`insitu rules` makes one more call. Another client is safe from delays in the network only if it sends the header too.

## Why no server can do without the header

Take two runs. In both, a rule is deleted at 5 s and put again at 9 s, and at 20 s a coordinator receives `DELETE /v1/rules/r` with no `Asked-At`. In the first, that is a try from 2 s which a proxy has held up.
In the second, an operator has just decided to delete the rule again, and sends it through the same proxy. The same bytes arrive on the same kind of connection at the same instant, so every node does the same in both runs.
The second deletion must take effect, because a plain `DELETE` is how a rule is deleted. So it takes effect in the first run too. The same goes for a `PUT` of an earlier text, which may be a held-up try or a wanted return to that text.

| other option | why not |
| --- | --- |
| Demand `Asked-At` or `If-Match` | A plain `PUT` or `DELETE` is promised to work, and clients that send them would all fail. |
| Refuse a change that repeats an earlier one | It refuses the second run, and the client that is told to send it again may be the proxy. |
| Drop a request whose connection has closed | A proxy keeps its own connection open, and a client may close its side once it has sent all. |

So a client that has had no answer must count on its change taking effect at any later time, unless it sends the header.
`RuleChangesTest.aTryWithoutAskedAt…` shows the first run, and is expected to fail. `aRuleThatWasPutAgainCanBeDeletedAgainWithoutAskedAt` shows the second, with the very same inputs.
