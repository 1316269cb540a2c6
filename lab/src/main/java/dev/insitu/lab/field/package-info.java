/**
 * A test on many machines, none of which ever has all the events. On each, the {@link Launcher}
 * starts the nodes, a {@link Performance} plays the common {@link Programme}, and the {@link
 * Examiner} checks a share of the keys. A {@link FieldReport} adds them up. docs/field-test.md has
 * the steps.
 */
package dev.insitu.lab.field;
