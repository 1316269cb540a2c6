/** The role of a site's member: {@link SiteNode} joins the site's core to the runtime. */
package dev.insitu.server.site;
