# OpenID Connect

## The problem

People shared tokens, which outlived their jobs. A carrier already has a provider that knows who works where.

## Choices

Only the chosen side of each was built.

| choice | rather than | because |
| --- | --- | --- |
| The provider's ID token is the bearer token. | sessions of our own | Any coordinator can check it, so a failover ends no session, and nothing is stored or sent between nodes. |
| The browser and the command redeem the code themselves, with PKCE. | a coordinator with a client secret | No stranger can make a coordinator post to the provider. It shuts out providers that insist on a secret. |
| Only coordinators take it. | every node | A stolen member would learn a token that works everywhere, and 1,200 members would poll the provider. |
| Keys are fetched by a thread of ours. | Nimbus's remote key source | That fetches on the caller's thread, and the HTTP server has only one. |
| The command listens on loopback. | the device flow | Every provider has it. Over SSH it needs a forwarded port. |

Nimbus does discovery, the code flow and all checks of a token. A checked token is remembered until it expires or the keys are fetched again, and at most 100 others are checked a second.

## What failed

The provider first sent the browser back with `?code=…`, and the console's page answered 400, as it does for any unknown parameter. Providers add parameters of their own, so no list would do.
The console now asks for the answer in the fragment, which also keeps the code out of proxies' logs.

## Tests

`SignInTour` runs against NAV's `mock-oauth2-server`, with a real browser. No production provider has been tried.
