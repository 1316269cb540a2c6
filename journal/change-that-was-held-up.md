# A deletion or an activation that was held up took effect in the past

## How it showed
A coordinator lost its links for two to four seconds, just as it proposed to delete a rule or to activate a version. The entry reached the log afterwards.
The old version had meanwhile alerted windows that ended up to 1.8 s after the `effective_at` or the `live_from` that users were then given.
It was found by an independent tester, on real processes.

## Cause
The proposer fixes the instant a second or two ahead, and the log took it however late the entry came. The log also refused an old version's later alerts only if they fell
in the span of the newest version. So it took those of a deleted rule, from an owner that had yet to hear of the deletion.

## Fix
The log notes for each rule the latest end that it has alerted, and puts a change off past that (`RuleHistory.changeInTurn`). It refuses any alert that ends after its own version does (`RuleSet.isSuperseded`).
`DELETE` answers with the instant that the log chose, even if another deletion came first.

An alert of events that are dated ahead counts only up to its `as_of`, because `live_from` must not lie in the future.
An alert that is over a minute ahead of a change is taken to be from before cluster time was set back, and puts nothing off. No link holds an entry for so long,
but a process that is frozen for a minute in the very instant of its proposal would.

A change of filter needs nothing of this, since the version is the same on both sides of it. A put, a refusal and a change of a stream end no version's span.

## Test
`HeldUpChangeTest`, and `RuleChangesTest.aDeletionIsAnsweredWithTheInstantThatTheLogChose`. The ordeal works out each version's span from the committed commands (`CommittedRules`), and now puts a change off in the same way.

## Cost
The alert log's state has two more rows for each rule name, and most alerts write one of them.
