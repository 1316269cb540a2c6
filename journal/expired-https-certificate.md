# An expired HTTPS certificate replaced a good one

## How it showed

A tester (a model) found it on real processes. Clients failed, while `insitu status` exited with 0.

## Cause

New files were checked only for being a pair, and a node's status knew only its certificate for links.

## Fix

A certificate outside its dates is not taken up. One that expires in use is a warning in the status, and the metric gives the earlier expiry of the two.

## Cost

None.

## Test

`OwnCertificatesTest.aRenewedHttpsCertificate…`.
