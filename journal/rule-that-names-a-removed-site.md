# A long rule that named a removed site could not be changed

A tester (a model) removed a site, and then retuned a rule of three days that named it in `AT SITES`. With that name the put got 400. Without it the version needed a new lane, and was refused for expired events.

The check of `AT SITES` knew only the present sites. It now also takes removed ones, as long as the rule names a present one too. It costs nothing.

`TopologyTest.aRuleMayNameARemovedSiteBesideAPresentOne` tests the check.
