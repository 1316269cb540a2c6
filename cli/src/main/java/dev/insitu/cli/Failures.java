package dev.insitu.cli;

import dev.insitu.host.config.ConfigException;
import dev.insitu.ingest.ListFile;
import dev.insitu.rules.RuleException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/** Turns whatever went wrong into a few lines for a person, and an exit code for a script. */
public final class Failures {
  /** The command could not do its work. */
  public static final int FAILED = 1;

  /** The arguments, or a file that they name, are at fault. */
  static final int BAD_INPUT = 2;

  /** The command did its work, and found a node or a site out of order, or a test failing. */
  public static final int FOUND_WANTING = 3;

  static final String OUT_OF_MEMORY =
      "out of memory; give Java more, as with INSITU_JAVA_OPTIONS=-Xmx8g";

  private Failures() {}

  static int reportMisuse(ParameterException misuse, String[] arguments) {
    PrintWriter err = misuse.getCommandLine().getErr();
    err.println("insitu: " + misuse.getMessage());
    UnmatchedArgumentException.printSuggestions(misuse, err);
    err.printf("Try '%s --help'.%n", misuse.getCommandLine().getCommandSpec().qualifiedName());
    return BAD_INPUT;
  }

  static int report(Exception thrown, CommandLine command, ParseResult parsed) {
    Throwable failure = unwrap(thrown);
    PrintWriter err = command.getErr();
    err.println("insitu: " + describe(failure));
    // A stack trace shows where an error came from. It is off because it buries the message, so
    // turn it on to report a bug. The gain was not measured, and the journal has no entry on it.
    if (System.getenv("INSITU_DEBUG") != null) {
      thrown.printStackTrace(err);
    }
    return isBadInput(failure) ? BAD_INPUT : FAILED;
  }

  public static boolean isBadInput(Throwable failure) {
    return failure instanceof ConfigException
        || failure instanceof RuleException
        || failure instanceof IllegalArgumentException
        || failure instanceof CharacterCodingException
        || failure instanceof ListFile.BadLine
        || failure instanceof NoSuchFileException;
  }

  public static Throwable unwrap(Throwable failure) {
    boolean wrapper =
        failure instanceof UncheckedIOException
            || failure instanceof CompletionException
            || failure instanceof ExecutionException
            || failure instanceof CommandLine.ExecutionException;
    return wrapper && failure.getCause() != null ? unwrap(failure.getCause()) : failure;
  }

  public static String describe(Throwable failure) {
    if (failure instanceof OutOfMemoryError) {
      return OUT_OF_MEMORY;
    }
    if (failure instanceof NoSuchFileException missing) {
      return missing.getFile() + ": no such file";
    }
    if (failure instanceof AccessDeniedException denied) {
      return denied.getFile() + ": permission denied";
    }
    return failure.getMessage() != null
        ? failure.getMessage()
        : failure.getClass().getSimpleName() + " (set INSITU_DEBUG=1 to see where)";
  }
}
