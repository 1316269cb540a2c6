# What a stolen member can always do to its own site

Three harms of a stolen member are still open, each found by a review. We looked for a fix for each. Every one that we found stops only the lie that our test tells,
and the member reaches the same end with another lie, which an honest site could also have sent. This file gives the arguments.

They rest on two facts. Coordinators know of a site's events only what its leader says. And a stolen member can stand for election, and then writes the site's log, since Raft trusts its members.

## It can hold back the verdict on a key

`LyingLeaderTest.aSiteThatAnswersEachPullWithAClaimIsLeftOut` shows a leader that [answers each pull with a claim](unanswered-requests.md).

**A deadline would name healthy sites.** We tried to give such a site the 10 s that a site without a part in the key gets, at least while it has pushed none of the key's events. But an honest site can be silent for longer:
`PacedAnswers` may owe its bucket for one very large event, or search a giant key for a relevant event, or be slowed by the coordinators. It could say "not yet" on every beat, but so could the liar.

**No deadline would help.** Let the liar push one made-up event of the key, and then fall silent. The coordinators now see just what they see when an honest site sends an event and is cut off.
For that case we promise that the window gets no verdict until the site returns. So whatever releases the liar's key breaks that promise for the honest site.

Only that key waits, and its windows are listed as pending.

## It can make the rules that cover its site lag

A member that [feigns a backlog](site-that-makes-no-progress.md) and does nothing is left out for that rule after 5 s. Let it instead make up a great many events that are costly under the rule, and handle those honestly.
Its reports are then, byte for byte, those of an honest site that was sent such events. That site's rule must lag, and the site must not be named as `unheard`, since its reports are not missing. The other members can't
contradict the leader either, as the events are in their logs too. Rules that do not cover the site go on, and the rule shows as `lagging`.

## It can make its site look rolled back

`StolenMemberTest.aLeaderThatReportsOnIntoAnOutageDoesNotMakeTheSiteLookRolledBack` shows a leader that [reports beats which its log never closed](false-rollback.md).

A second member's word for every beat would stop that lie, at twice a quiet site's traffic. It would not stop the harm. The finding that a site was rolled back is an entry of its log (`Entry.Resume`), which a leader can simply write.
Were that entry signed by a coordinator, the leader could still seal the log, or write a checkpoint that no member accepts, and the site would equally save nothing until an operator acts.
Only a log that bears lying members would prevent that, and it needs four machines at a site for one liar.

Nothing is lost by this: the site stops saving, and says so. [Replace the machine](../docs/operations.md) before you accept the loss.
