/**
 * Tries a rule on the events that the sites hold. No shard, report or log takes part. Start with
 * {@code Backtest}; {@code TaskCourier} carries its tasks to the sites.
 */
package dev.insitu.analysis.backtest;
