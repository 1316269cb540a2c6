/**
 * Cases, which group a key's alerts for an analyst's verdict. {@link
 * dev.insitu.casework.cases.CaseHandler} writes them, {@link dev.insitu.casework.cases.CaseRows}
 * reads them, and {@link dev.insitu.casework.cases.CaseSearch} finds them.
 */
package dev.insitu.casework.cases;
