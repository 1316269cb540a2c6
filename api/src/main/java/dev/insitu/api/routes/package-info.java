/**
 * The calls of docs/http-api.md. {@link Api} lists the routes of each kind of node. They see the
 * node only as a {@link SiteApi} or a {@link CoordinatorApi}.
 */
package dev.insitu.api.routes;
