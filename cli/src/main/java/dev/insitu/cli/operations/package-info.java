/** Commands that deploy, run and change a cluster. */
package dev.insitu.cli.operations;
