/**
 * The cluster's streams and rules, with each rule's versions and lanes. Start at {@link Rulebook}.
 */
package dev.insitu.alertlog.catalog;
