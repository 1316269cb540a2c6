# Edits of long rules that were refused, or counted anew

A tester (a model) found these, with no fault.

| what showed | cause | fix | test |
| --- | --- | --- | --- |
| After a list's first filling had cost a rule its archive, each edit was refused, with the advice to write the `FROM NOW` that it had. | Any lack of events was a reason to refuse. | A version with `FROM NOW` is never refused for that, nor is one that lacks no more than the version in force. The `gap` stands for both. | `FirstFillingTest` |
| That `gap` began at −2⁶⁰. | A cluster's first rules are in force from the beginning of time. | It begins no earlier than the site's events can. | `FirstFillingTest` |
| A `FROM NOW` window that grew from 10 to 15 minutes counted anew. | Events were taken to expire with their window, but outlast it by an hour. | From feature level 12 a window may grow by that hour. Our first fix granted it anew at each step, which a second tester (a model) found. | `RuleMeaningTest` |

## What is left

A version that tests other lists than the last also counts anew. For a further list that must be so: each event is tested against the version under which it was saved, and sites keep those only for an hour.
One that drops a list could use the archive, but all rules of a lane must test the same lists. We have not tried to lift that. `RuleMeaningTest` has it as an expected failure.
