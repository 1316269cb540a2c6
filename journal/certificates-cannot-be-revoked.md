# A replaced machine's certificate stayed valid

## How it showed
It was found by reading. Whoever had the files of a machine that was replaced could speak as its nodes for ten years, on the links and in their logs.

## Cause
A node was known only by the name in its certificate, and `insitu replace` moved the same keys to the new machine.

## Fix
`insitu replace` issues new keys, and notes in `deployment.json` from when each new certificate is valid. Links and replication refuse a certificate
that was valid from earlier than that, or from earlier than one that they have been shown (`ReplacedCertificates`). Open connections are checked twice a second.

A list of revoked serial numbers would have needed the old certificate, which the operator may no longer have. A new certificate always
begins after the last one, so a wrong clock on the operator's machine can't turn their order round.

## Test
`LinksTest.theCertificateOfAReplacedMachineIsRefused` and `theDeploymentEndsTheLinksOfAReplacedMachineBeforeItsSuccessorRuns`,
`MutualTlsTest.aReplacedMachineLosesItsConnectionAndGetsNoOther`, and `NodeConfigTest.aReplacementEndsTheCertificatesOfItsMachineAlone`.

## Cost
The new machine needs its nodes' folders as `replace` left them, and not a copy from before. A node that has shown a new certificate can't go back
to its old one until its peers have restarted.
