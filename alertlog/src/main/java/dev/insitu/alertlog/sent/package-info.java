/**
 * The events that sites have sent ({@link SentLog}), so that their windows can wait while a site is
 * cut off. They are indexed by key only then ({@link SentIndex}).
 */
package dev.insitu.alertlog.sent;
