# After a change of the authority, lost tokens and revocations did not come back

**Found by** a reading of `TokenExchange`, after [the same bug for rules](new-authority.md).

**How it showed.** Coordinators that have lost their disks take the facts about tokens back from the sites. Those that were signed under an earlier authority were refused, and offered again every second.

**Cause.** A fact kept its first signature for good. A receiver also stopped at the first fact that it could not check, and the sender always offered the same sixteen. So one old fact could hold back every later revocation.

**Fix.** A coordinator that holds a fact from an authority which it trusts no more signs a renewal, which says the same and names the old fact. Whoever has the renewal takes the old fact too, so the books become equal.
A receiver checks each fact of an offer, and a sender offers those that were refused only after all others.

**Cost.** Each change of the authority stores and sends every fact once more. A stolen member can make a coordinator check sixteen signatures for each message instead of one, on the thread for tokens.

**Tests.** `TokenExchangeTest.factsThatCannotBeCheckedHoldBackNoOthers` and `factsThatWereRenewedComeBack…`, and `CertifiedCatalogsTest.aSignatureLapsesWithItsAuthority`.
