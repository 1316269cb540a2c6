# Commands changed text on its way in and out

It was found by the review of commit 6c9dd5b.

## How it showed

`send` and `reference` read "Müller" and "Möller" in Windows-1252 as one key, which raised a false alert. In the C locale, results had a `?` for each letter beyond ASCII. `alerts --json` rounded decimals of more than 15 digits.

## Cause

The CSV library replaces bytes that it can't decode. Results were written in the locale's encoding. Answers were parsed into doubles.

## Fix

`TextFile` reads traces, events, rules and rule tests strictly, and names the line of a mistake. Results are always UTF-8, and an argument that the locale can't read is refused. Answers are parsed into exact decimals.

## Test

`FaithfulTextTest`.

## Cost

A file in another encoding must be converted first.
