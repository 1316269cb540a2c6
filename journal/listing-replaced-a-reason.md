# Listing a key from its case replaced the entry's reason

A tester (a model) found it. An entry's reason "stolen" became "case 7", as the listing wrote a whole new entry.

**Fix.** The case is added to the reason: "stolen; case 7". If that would pass 500 characters, the reason stays as it is, and only the case's history has the listing.
The coordinator reads the reason just before it logs the change, so of two changes of one entry within half a second the later wins, as for any two edits.

**Test.** `ConfirmedChangesTest.listingAKeyFromItsCaseKeepsTheEntrysReason`.
