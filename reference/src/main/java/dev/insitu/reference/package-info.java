/**
 * What a rule means, worked out centrally. The engine is held against it, so the two share only the
 * parser and the functions of single values.
 */
package dev.insitu.reference;
