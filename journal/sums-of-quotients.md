# A sum of 3,000 quotients had no verdict

## The problem
A tester (a model) gave one phone 3,000 sessions under `SUM(sent / received) > 5000`. It had no verdict after a minute.

Arithmetic is exact, so the sum's denominator grows by some 25 bits with each new divisor. Each addition reduced the whole fraction by a greatest common divisor, in quadratic time. A window was cubic in its events.

## The fix
- `Numbers` cancels only what the two denominators share, so adding a short fraction to a long one takes linear time. The reference gains by that too.
- That still leaves a window quadratic. So a sum whose denominator passes 256 bits is kept in units of 2⁻⁹⁶, with a bound on its error.
- `Margins` tries each comparison of the test on intervals. Only if one can't be told, as at a tie, is the window added up exactly. It then stays exact as it slides.

We first asked only whether the whole test could be false. But a comparison that is unknown, beside one that is too close to call, can't be false either way. So each comparison must be decided by itself.

Verdicts are unchanged, and so are the filters. Sums of whole numbers and of decimals never reach that length.

## The tests
`SumOfQuotientsTest` judges each of 20,000 growing windows within 200 million units of work. It also tries fifteen tests at a tie and 2⁻⁶³ beside it, and the new arithmetic against the old.
