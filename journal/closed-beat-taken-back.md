# A site that took closed beats back

`LyingLeaderTest` found it, once a new field of a push had changed which lies it combines. A match at two honest sites still had no alert 28 s after a takeover.

The lying site gave no usable answer to a lookup, for which it should be left out after 10 s. But some of its reports named an earlier closed beat than the one before.
The owner believed them, took the site for one whose line is full, and began the 10 s anew each time.

A report that follows on from the last can now only raise the closed beat (`ReportReceiver`). That costs nothing, and the same test shows it.

By the code, a site that withholds its reports for three beats every few seconds is still excused in this way. We did not try that.
