/**
 * The role of a coordinator: {@link CoordinatorNode} joins the coordinator's core to the chassis.
 */
package dev.insitu.node.coordinator;
