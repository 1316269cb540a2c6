# A second change set broke up the first

## How it showed

A tester (a model) found it on real processes. Two sets had a rule with the same text. Every put got 200, but one rule of the first set became live and the other was refused.

## Cause

A rule remembered only its last set, even if that put changed nothing.

## Fix

A version stays in all its sets. Whole sets that share a version which is still preparing become live together. One that lacks a member holds back no other, or a file could not be put again after a failure, and a rule that is in force ties none to another.

## Cost

Feature level 12. If one of two such sets is refused, so is the other.

## Test

`RulebookTest.setsThatShare…` and `aSetThatWasGivenUp…`.
