# An event stream ended without saying why

It was found by the review of commit 6c9dd5b.

## How it showed

By reading: a stream that retention overtook ended like any whole answer.

## Cause

The status had been sent already, and the failure of a later read was dropped.

## Fix

The stream ends with an event of the type `error`, which holds the problem document. It has no `id`, so a reader who reconnects resumes where it was.

At first a coordinator that had lost its leader sent such an event too, and a reader that had always worked took it for a record. A stream that any other coordinator can go on with now just ends, as it used to.

## Test

`CoordinatorRoutesTest.anEventStreamThatCannotGoOnSaysWhy` and `anEventStreamThatAnotherCoordinatorCanGoOnWithHoldsOnlyRecords`.

## Cost

A reader that ignores the types of events meets data that is no record, if retention overtakes it.
