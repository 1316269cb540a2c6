# The filter of the logs missed e-mail addresses

**Found by** reading. No message of ours holds a key, but an exception may quote one, and an address is a common key.

**Fix.** `Redactor` hides the part before the `@`, also in a URL. A key without any shape, such as a name, can't be told from other text.

**Test.** `RedactorTest`.
