# Tokens that stay revoked

## The problem

Nodes read tokens at their start, so revoking one meant restarting 1,200 nodes, and a token named nobody. A revocation has to reach every member in 5 s, cost no steady bytes,
and outlive a restore of the coordinators' log.

## Options

Only the last was built, so the others have no figures.

| where tokens live | against |
| --- | --- |
| In `deployment.json`, read again when it changes | The operator must copy it to every machine, and an old copy brings a token back. |
| In the catalog, which is signed and taken back from the sites already | Each change would be a new catalog, with all tokens in it. A member would learn it only through its site's log, so not while the site has no leader. |
| Only at the coordinators, which members ask | It costs steady bytes, and a site that is cut off must go on saving. |
| In the token itself, signed | Revocations would still have to be spread. |
| **A set of signed facts that only grows, with a copy at every node** | Nothing is ever forgotten, so there is a limit of 10,000 tokens. |

A set that only grows needs no versions, and so has no case for a restore: two copies are joined. The alert log is only the point at which a fact is confirmed, together with its audit record.
Facts that come back from the sites are not logged again, since each coordinator's own copy has them.

Peers compare the sum of their facts' ids, and list the ids only if the sums differ. They use all standing links, not only the active gateway's. So a member gets each fact from up to
two coordinators of each location, which wastes a few kB for each change, but no takeover can delay it.

A seal under the log's secret would be shorter than a signature, but an emptied log has lost that secret, just when it needs it.

## A node that starts

Its copy may be old. It answers 503 until it holds all that a current peer holds. Somebody has to be first, so a coordinator also counts as current once its log has caught up and it holds all of any one member's facts.
A site must save while it is cut off, so the wait ends after 10 s. A node without any fact waits only for tokens that begin with `insitu-`, so a cluster that uses no named tokens starts as before.

The first draft asked its peers only from level 10 on. A node on an empty disk learns the level only as it begins to serve, which left a revoked token of the deployment file a moment to work. Such a node now asks at once.

Two more faults of that draft were found by reading. Facts went in any order, so a node whose wait ended halfway could hold a token without its revocation; revocations now go first.
And members checked the signatures of a coordinator's facts too, so after a change of the authority a new member would have refused them all.

## Figures

`IdentityTest` runs nine nodes and the bench on three cores, with round trips of 80 ms. From the start of `insitu token revoke` until all nine had refused the token took
1.4 to 3.0 s, in 27 revocations. Of that, 1 s is the pause before the answer, which lets a script use a new token at once. After a cut of 40 s it took 0.16 to 0.33 s.
`TokenExchangeTest` counts no message in a minute once all agree. Nothing was run at 400 sites.

With 2,000 tokens and six nodes on the same cores, three revocations over HTTP held everywhere after 0.28 to 0.44 s, and the list took 0.2 s. On an empty disk, a member answered 503 for 4.9 s and a coordinator for 1.3 s.

## What is left

- If all coordinators are restored, and the first member to answer has missed a revocation too, the token works until another member answers.
- A member's fact that its peer lacks, under an authority that the peer no longer knows, is offered again every second. Keep the old authority's certificate, as [for catalogs](new-authority.md).
