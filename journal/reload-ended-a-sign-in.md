# Two quick reloads, or a copy of a tab, ended a sign-in

A tester (a model) found it, at a provider whose refresh tokens are good only once.

**How it showed.** The console sent a used refresh token, the provider ended the session, and the page stopped working when its token expired.

**Cause.** Every load renewed, and a reload lost the answer. A copy of a tab also copies its storage, so two pages held one refresh token.

**Fix.** A load renews only if that is due. The refresh token lies in the page's memory, and goes into the tab's storage only as the page is left, and only if no renewal may have used it.
A page that finds none, though its tab had signed in, asks the provider for a session of its own with `prompt=none`. It stays if the provider does not answer.
A lock that tabs share would have covered the copy, but not the lost answer.

**Cost.** Such a page loads twice. If the provider has forgotten the browser, it works until its token expires, and its user then signs in again.

**Test.** `SignInOverHttpsTest`, in `SignInTour.reloadAndCopyTheTab`.
