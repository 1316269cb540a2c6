/** Derives a rule's filters: one {@link BudgetFilter} for each total that a hit must reach. */
package dev.insitu.rules.filters;
