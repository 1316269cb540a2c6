# A coordinator that had lost the log went on describing the rules

## How it showed
A rule was said not to lag while its alerts waited for 25 s. The coordinator that said so had been cut off from the alert log's leader for 40 s. It also called deleted rules `live`.
Found by the ordeal, seed 40081000019.

## Cause
The rules and their lags are kept in the log. A coordinator gave their status as long as the active location's heartbeats were fresh, and did not ask whether its own copy of the log was.

## Fix
`Coordinator.ruleStatuses` also goes by the last beat in which this coordinator was in touch with the log's leader. After 1.8 s at most, `GET /v1/rules` answers 503 there, with the reason.

## Test
`BrokenLinkTest.aCoordinatorThatHasLostTheLogSaysNothingOfTheRules`.

## Cost
Clients must ask another coordinator for as long as that link is broken.
