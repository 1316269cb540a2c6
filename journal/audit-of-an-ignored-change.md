# The audit trail showed changes that the log had ignored

## How it showed

It was a known limit of [the audit trail](audit-trail.md). Of two changes that crossed, both were recorded.

## Cause

The record was a command of its own, beside the change.

## Fix

It is a part of the `ClientChange`, and is written only if the guards let the change through.

## Cost

Feature level 12.

## Test

`ChangeHandlerTest.aChangeOfARuleOrAStreamThatTheLogIgnoresIsNotAudited`.
