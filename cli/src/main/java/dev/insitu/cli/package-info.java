/** The {@link Insitu} command, and what its subcommands share: output, progress and failures. */
package dev.insitu.cli;
