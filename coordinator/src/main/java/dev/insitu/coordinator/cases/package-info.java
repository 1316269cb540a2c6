/**
 * Cases, which group a key's alerts for an analyst's verdict. {@link
 * dev.insitu.coordinator.cases.CaseHandler} writes them, {@link
 * dev.insitu.coordinator.cases.CaseRows} reads them, and {@link
 * dev.insitu.coordinator.cases.CaseSearch} finds them.
 */
package dev.insitu.coordinator.cases;
