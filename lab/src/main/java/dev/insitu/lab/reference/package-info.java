/**
 * What a rule means, worked out centrally. The engine is held against it, so the two share only the
 * parser.
 */
package dev.insitu.lab.reference;
