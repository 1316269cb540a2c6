/** The commands that read alerts. */
package dev.insitu.cli.alerts;
