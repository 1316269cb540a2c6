# A shadow's alert was never revised

The documents admitted it. After a cut, a shadow's alert kept a probability of 0.81 where the rule beside it was revised to 0.828, so the two could not be compared.

Owners follow the unrevised alerts by their offsets, and the shadows' log has offsets of its own. From feature level 12 each shard has a second queue for those (`UnrevisedAlerts`), which the same code works off.
After a cut, a shadow now costs the pulls that a rule does. `ShadowTest.eachIsRevisedInItsOwnLogAndNothingIsProposedForEver` fails without the fix.

An alert that names a removed site as `unheard` gets no revision either, and can't: a revision counts the events of a site that has returned, and that one never does. Its `gap` stands for them.
