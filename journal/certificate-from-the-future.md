# Open: `insitu replace` under a clock that is over 30 days ahead locks the node out

## How it showed

An independent tester of the operator's tools found it on real processes. The moved node refused its certificate as not yet valid, and a second `replace` with the clock set right issued another such one. Its site ran on with two members.

## Cause

A certificate always begins after the last one, so that it ends that one whatever the clock says.

## Fix

None has been made. Two were weighed, and each can leave a stolen machine's certificate in force without any sign, which is worse.
Ignoring a certificate that lies in the future does so if the clock is now behind. Ignoring the clock does so if `replace` is run in an older copy of the folder.

By the code, the way out is to set the clock right, delete the node's own `.pem` file and its entry under `certifiedFrom`, and run `replace` again. That has not been tried.

## Test

`AuthorityTest` is expected to fail.
