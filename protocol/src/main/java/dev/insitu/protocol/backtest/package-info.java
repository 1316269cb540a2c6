/**
 * What the sites and the coordinator of a backtest must do alike. The messages are in {@code
 * backtest.proto}.
 */
package dev.insitu.protocol.backtest;
