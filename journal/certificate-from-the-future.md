# `insitu replace` under a clock that was over 30 days ahead locked the node out

## How it showed

An independent tester of the operator's tools found it on real processes. The moved node refused its certificate as not yet valid, and a second `replace` with the clock set right issued another such one. Its site ran on with two members.

## Cause

The start of a certificate's validity had two jobs. It had to have passed, and it had to lie after that of the node's last certificate, so that it ended that one whatever the clock said.

## Fix

Every certificate, also one for HTTPS, is valid from the same instant as its authority's. A node's certificates are ordered by the end of their validity, which may lie as far ahead as a fast clock puts it.
Certificates that were issued before keep their order, and `certifiedFrom` keeps its meaning.

Two other fixes were weighed, and each could leave a stolen machine's certificate in force without any sign. Ignoring a certificate that lies in the future does so if the clock is now behind.
Ignoring the clock does so if `replace` is run in an older copy of the folder.

## Test

`AuthorityTest`.

## Cost

A certificate that a fast clock has dated lasts that much longer. It is ended only by a `replace` in a folder that knows of it, so don't run one in an older copy.
