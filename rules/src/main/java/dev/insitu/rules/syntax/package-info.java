/**
 * From text to checked rules. {@link ScriptReader} runs the generated parser, and the other readers
 * each check one kind of clause. Every mistake gets a place, a reason and a hint.
 */
package dev.insitu.rules.syntax;
