# Investigations and backtests forgot a removed site

A tester (a model) removed a site that held half of an alert's events. An investigation then called the key `clear`, and a backtest without the alert was `exact`.

Both asked only the present sites, and took their answers for all. Both now consult `LostEvents`. A removed site is `unheard` for the windows that it may have had events in, and a site's accepted loss moves `kept_from`.
The log keeps only a site's last loss, so every window that began before it counts as incomplete.

`KeyStandingTest.aWindowThatMayLackLostEventsIsNeverClear` and `BacktestTest.oneThatReachesBackToLostEventsIsNotExact` show it.
