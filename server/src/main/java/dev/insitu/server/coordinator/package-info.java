/**
 * The role of a coordinator: {@link CoordinatorNode} joins the coordinator's core to the runtime.
 */
package dev.insitu.server.coordinator;
