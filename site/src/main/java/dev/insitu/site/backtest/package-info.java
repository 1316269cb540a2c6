/**
 * A member's part in a backtest. It only reads, and does nearly all its work off the site's thread.
 * {@code BacktestServer} takes the tasks, and each is one {@code Pass} over the {@code HeldEvents}.
 */
package dev.insitu.site.backtest;
