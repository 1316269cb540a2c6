# A stolen member learned tokens that worked at every site

## How it showed
It was found by reading. All senders had the same token, so whoever took over one member could save events at every site, and read all alerts with the token that fetched its metrics.

## Cause
A token could not be tied to a site.

## Fix
Each site has a token of its own for each right, which only its members take. `insitu deploy` and `insitu site add` make them, and `deployment.json` has their digests.

A node can't check a bearer token without seeing it, and the API promises bearer tokens. So what a member learns has to be worthless elsewhere. The cluster's
tokens still work at every node, since existing senders use them. A member that is sent one of those still learns it.

## Test
`NodeConfigTest.aSitesOwnTokensAreGoodNowhereElse`.

## Cost
There are three more tokens for each site. An earlier build refuses a deployment file that lists them.
