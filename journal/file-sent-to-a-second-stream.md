# A file that was sent to a second stream was not saved

## How it showed

A tester (a model) found it on real processes. `send` counted all rows as saved.

## Cause

It took up the first stream's log, and a site confirms a key whatever its stream.

## Fix

A log's name has its stream, and other streams' logs are passed over.

## Test

`SendAgainTest.aFileIsSavedInEachStreamThatItIsSentTo`.
