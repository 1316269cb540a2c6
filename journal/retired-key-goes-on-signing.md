# Coordinators went on signing with a retired key

**Found by** a tester (a model). The authority was changed while the nodes ran, and later the coordinators lost their disks. No alert came, rules and tokens were lost, and a revoked token worked.

**Cause.** Links took up changed certificates, but signatures used the key and the authorities that the node had read at its start.

**Fix.** A node has one `CoordinatorSignatures`, which follows its files as the links do.

**Test.** `CertifiedCatalogsTest.aRunningCoordinatorSignsUnder…`.
