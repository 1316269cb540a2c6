# Signing out left the sign-in at the coordinator before

**Found by** a tester (a model). After "Go on at", a sign-out and Back, the tab was signed in.

**Cause.** Each coordinator is another origin, whose storage no other can clear.

**Fix.** Following that link signs out first, and a page that the browser has kept checks its token. A refused token offers a new sign-in in place of those links.

**Cost.** A tab that comes back must sign in again. One that goes to another coordinator by a typed address stays signed in at the first.

**Test.** `ConsoleTruthTest.goingOnAtAnotherCoordinatorLeavesNoSignInBehind`.
