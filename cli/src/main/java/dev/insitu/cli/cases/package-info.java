/** The commands for cases. */
package dev.insitu.cli.cases;
