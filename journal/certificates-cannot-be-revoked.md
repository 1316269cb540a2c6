# Open: a replaced machine's certificate stays valid

## How it showed
It was found by reading. Whoever has the files of a machine that was replaced can speak as that node for ten years. A stolen member also learns the tokens that clients send it, and those are good at every site.
Nothing limits the rate of forged datagrams, or the decoding that a peer can cause, so either can make alerts late.

## Cause
A node is known only by the name in its certificate, and a token is not tied to a site.

## Fix
None has been tried yet.

## Test
`LinksTest.theCertificateOfAReplacedMachineIsRefused` is expected to fail. The tokens, the datagrams and the decoding have no test.
