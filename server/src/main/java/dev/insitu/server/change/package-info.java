/** The one way by which a client's change enters the coordinators' log. */
package dev.insitu.server.change;
