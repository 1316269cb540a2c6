/** The role of a site's member: {@link SiteNode} joins the site's core to the chassis. */
package dev.insitu.node.site;
