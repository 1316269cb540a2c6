# Outcomes that sum to just under 1

It was found by the review of commit 6c9dd5b.

## How it showed

With three outcomes of 0.3333333331 in each of 100 events, the engine and the reference differed by 3e-8, and only one of them alerted at a threshold of 1.

## Cause

Sites accept a sum within 1e-9 of 1. The missing chance was a world in which the event had no value, which the two counted differently, and it compounded over the window.

## Fix

Exactly one outcome holds, so both now evaluate the chances as shares of their sum. They are still saved and shown as they were sent.

## Test

`OfflineAgreementTest.oneOfTheOutcomesHoldsEvenIfTheirChancesWereRounded`.

## Cost

None.
