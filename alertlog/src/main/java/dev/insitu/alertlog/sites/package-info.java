/** Which sites there are ({@link SiteTable}), and how far each has been heard and settled. */
package dev.insitu.alertlog.sites;
