package dev.insitu.benchmarks.statements;

import dev.insitu.protocol.message.Statement;
import java.util.List;

/**
 * What one site has said at one instant.
 *
 * @param answers whether the statements only answer requests
 */
record Report(long atMs, int seat, boolean answers, List<Statement> statements) {}
