# A flooding key left the pending list while its verdicts still waited

## How it showed
A key's alerts came in turn, as its site sent the flood. Its later matches waited for seconds, but `/v1/pending` did not list it as `evaluating`. Found by the ordeal, seeds 40077000016 and 21000060.

## Cause
A key is listed once it has waited for a flood for a second, and it counted as waiting only while its last evaluation had planned a pull. An evaluation that stops early, because
it has raised many alerts or must wait for a beat, plans none. So the second began anew with each slice.

## Fix
The wait goes on through such an evaluation, for as long as a site still holds a flood of the undecided windows (`KeyBacklog.note`).

## Test
`FloodingKeyTest.aFloodStaysListedWhileItsWindowsAreAlertedInTurn`.

## Cost
None.
