# A reload after a failed renewal ended a sign-in

A tester (a model) found it.

**How it showed.** The provider was down for 10 s, and the page was reloaded meanwhile. The console never renewed again, or left for the provider's error page.

**Cause.** After a failed renewal, the refresh token [counted as perhaps used](reload-ended-a-sign-in.md), and was not handed to the next page. The same page would have sent it again.

**Fix.** It is held back only while a renewal is under way. A page that is reloaded just then still needs the provider, and its user signs in again if that is down.

**Test.** `SignInOverHttpsTest`, in `SignInTour.renewThroughAFailure`.
