# Short pieces of a long file were saved again

## How it showed

A tester (a model) sent 40,000 rows, and then ten pieces of 200 of them under other names. Seven pieces were saved again, with over 1,000 false alerts.

## Cause

A file was compared only with the logs whose sample had one of its rows. A sample had one row in up to 4,096, so a short piece mostly had none.

## Fix

In place of the samples, every logged row sets one of 2^25 bits. The bits that a file's first rows find set are an upper bound of what it shares with any log, so a log is passed over only if `Kinship` can't hold.

## Cost

Each run of `send` reads all logs once, at 8 bytes a row, and takes 4 MB more. So does a follower, once there is a log of `send`.
A file that has many logged rows, but is not wholly known by its first row, is compared with every log that is long enough. So is any file once the logs hold some tens of millions of rows.

## Test

`SendAgainTest.shortPiecesOfALongFileAreNotSavedAgain`.
