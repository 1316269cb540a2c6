# An old expiry removed an entry of a new file

## How it showed

A tester (a model) found it on real processes. An entry that expired while a file with it was loading was missing once the upload was confirmed.

## Cause

The expiry counted as an edit during the upload, and so stayed on top of it.

## Fix

A removal by expiry notes the version that had set the expiry. If that lies before the upload, the commit brings an uploaded entry back.

## Cost

Feature level 12, and a number in each such row.

## Test

`ChangeHandlerTest.anExpiryFromBeforeAnUpload…`.
