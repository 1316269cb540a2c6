# A pattern's alert gave up on its steps while their site could not answer

## How it showed
Alerts of a pattern showed one event of three. Their site had stopped reporting for three seconds, just after it was asked for the others. Found by the ordeal, seed 200081000014.

## Cause
An alert [waits for its steps](missing-step-in-evidence.md) for 2 s. That time also ran while the site's reports were behind, which no answer can pass.

## Fix
The 2 s begin anew for as long as an asked site is more than two beats behind (`OpenKey.noteExhibits`). A site that stays behind is left out as ever, and the window is then pending.

## Test
`EvidenceTest.timeInWhichTheSitesReportNothingDoesNotCountAgainstTheSteps`.

## Cost
Such an alert comes when the site has caught up, where it used to come after 2 s with too little to show.
