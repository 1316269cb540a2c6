/** The plots of docs/costs.md: every plan, simulated while one property of the traffic varies. */
package dev.insitu.lab.sweep;
