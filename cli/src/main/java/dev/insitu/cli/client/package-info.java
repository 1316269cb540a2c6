/** Commands for those who write rules, send events and read alerts. */
package dev.insitu.cli.client;
