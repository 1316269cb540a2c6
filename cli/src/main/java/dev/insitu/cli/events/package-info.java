/** The commands that send and read events. */
package dev.insitu.cli.events;
