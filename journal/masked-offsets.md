# The node's log masked the offsets that a connector had missed

An independent tester of the connectors found it. After a restore offsets have 16 digits, and `Redactor` took them for phone numbers. The only notice of records that retention had removed before their delivery then named no usable offset.

A number that follows the words `offset`, `entry` or `after event` is now left whole. `RedactorTest` has two such lines. The cost is that a phone number would be shown if an exception quoted it just after one of those words.
