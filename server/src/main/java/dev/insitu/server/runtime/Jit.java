package dev.insitu.server.runtime;

import java.lang.management.ManagementFactory;

/** What rehearsals need to know of this JVM's compilers. */
public final class Jit {
  private Jit() {}

  /** Where nodes share few cores, they have only the quick compiler, which needs few runs. */
  public static boolean hasOptimizer() {
    return !ManagementFactory.getRuntimeMXBean()
        .getInputArguments()
        .contains("-XX:TieredStopAtLevel=1");
  }
}
