# A coordinator that was behind with a rule called a matching key clear

## How it showed
An independent tester found it on real processes. One coordinator was paused for a few seconds while a rule's key was changed from `LOWER(k)` to `k`. It then called `Alice` clear, which matched under both versions.
In the same moment it answered 404 for a rule that had been live for 7 s, 400 for a valid key, and 404 for the rise of an alert that another coordinator had served.

## Cause
The coordinator spelt the key by its own copy of the log, and the key's owner judged that spelling under the new version.

## Fix
After the answer has come, the coordinator catches up with the log and spells the key again. If that differs, it answers 503. It also catches up before it refuses a question or an offset.

## Test
`StaleSpellingTest` has the decisions. The pause itself was only repeated on real processes, with the tester's script.

## Cost
A key's status takes one more round trip among the coordinators.
