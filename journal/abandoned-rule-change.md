# A paused coordinator carried out a change of a rule long after it was given up

## How it showed

An independent tester of the clients found it on real processes. One coordinator was paused for 20 s. `insitu rules delete` got no answer from it, asked the next one, and succeeded. So did a `rules put` of the same name.
The first coordinator then woke, read the abandoned request from its socket, and deleted the new version. Later matches had no alert and no `gap`.

## Cause

A change was dated when a coordinator got round to it, and applied to whatever version was there by then.

## Fix

A change carries the earliest and the latest instant at which its request may have arrived, which after a pause are the start of that pause and the moment of reading. The log remembers the latest instant for each rule, also of a put that changed nothing,
and ignores a put or a deletion whose earliest is over half a second before it. (It first remembered the earliest, and a second tester got round that with two pauses in a row.) So it does not matter where in the coordinator, or on the way to the log, the change was held up.

A try that is held up in the network or a proxy looks new when it arrives. So `insitu rules` reads cluster time first, and sends it as `Asked-At` with every try, which then dates the change.
The same header tells a repeated deletion from one of a rule that is not there. Before, `rules delete` exited with 2 if its first try had taken effect and the answer was lost.

## Test

`RunningClusterTest.aTryOfAChangeThatAProxy…`, `RuleChangesTest.aRequestThatWasHeldUp…`, `aChangeThatWasHeldUp…`, `aChangeAtACoordinatorThatHasJustWoken…` and `aPutOfTheTextInForce…`, and `ArrivalClockTest.aRequestThatIsReadAfterAPause…`.

## Cost

Two more times in two commands, and a row for each name of a rule. For a few seconds after a pause, a coordinator answers 503 to a change of a rule that was changed since that pause began.
`insitu rules` makes one more call. Another client is safe from delays in the network only if it sends the header too.
`RuleChangesTest.aTryWithoutAskedAt…` shows that, and is expected to fail.
