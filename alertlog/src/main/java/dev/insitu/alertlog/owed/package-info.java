/**
 * What waits for an absent site: its pending windows ({@link PendingRows}), the alerts that it may
 * revise ({@link UnrevisedAlerts}), and the gaps for what it never delivered ({@link GapHandler}).
 */
package dev.insitu.alertlog.owed;
