# A damaged `sharding` file was taken for a changed secret

An independent tester of the operator's tools found it. A coordinator whose `sharding` file was damaged did not start, and told the operator to put back an earlier `shardSecret` that had never existed.

The file holds only a fingerprint, so damage looks like another secret. The refusal now names both causes, and says to copy the file from another coordinator if the secret was never changed.
`DataFormatTest.aDamagedMarkOfTheSecretIsMendedAsTheRefusalSays` follows that advice. The fix costs nothing.
