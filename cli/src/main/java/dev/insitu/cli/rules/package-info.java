/** The commands that check, test, explain and change rules and streams. */
package dev.insitu.cli.rules;
