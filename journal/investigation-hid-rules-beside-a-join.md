# `insitu events` left out the rules on one stream

**Found by** a tester (a model). An account that matched a rule on payments showed only as `clear` under a rule on payments and swaps.

**Cause.** The command asked for the widest set of streams with that key, and an answer has only the rules on just those streams.

**Fix.** It asks for each narrower set too, and shows all their rules.

**Cost.** One more investigation, with its audit record, for each such set.

**Test.** `KeyOfSeveralStreamsTest`.
