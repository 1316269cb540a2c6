package dev.insitu.lab.cluster;

import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/**
 * A Java process that outlives the command that started it. It is known by a tag on its command
 * line as well as by its id, so neither a zombie nor a stranger with a reused id passes for it.
 *
 * @param log takes all of its output, and is its tag
 */
public record Daemon(Path log, long pid) {
  public static final String JAVA =
      Path.of(System.getProperty("java.home"), "bin", "java").toString();
  public static final String CLASS_PATH = System.getProperty("java.class.path");

  /** Starts a class of this program, with none of the caller's standard streams. */
  public static Daemon start(Path log, List<String> javaOptions, String main, Object... arguments)
      throws IOException {
    return startFrom(CLASS_PATH, log, javaOptions, main, arguments);
  }

  /** The same for a class of any build. */
  static Daemon startFrom(
      String classPath, Path log, List<String> javaOptions, String main, Object... arguments)
      throws IOException {
    List<String> command = new ArrayList<>();
    command.add(JAVA);
    command.add(tag(log));
    command.addAll(javaOptions);
    command.addAll(List.of("-cp", classPath, main));
    Arrays.stream(arguments).map(Object::toString).forEach(command::add);
    Process process =
        new ProcessBuilder(command)
            .redirectInput(new File("/dev/null"))
            .redirectOutput(Redirect.appendTo(log.toFile()))
            .redirectErrorStream(true)
            .start();
    Daemon daemon = new Daemon(log, process.pid());
    // The command line appears a moment after the process does.
    Patience.await(5_000, () -> daemon.isRunning() || !process.isAlive());
    return daemon;
  }

  public boolean isRunning() {
    return ProcessHandle.of(pid)
        .flatMap(process -> process.info().commandLine())
        .filter(command -> command.contains(tag(log)))
        .isPresent();
  }

  /** Kills it as a crash would, even if it is paused, and waits until it is gone. */
  public void kill() throws IOException {
    if (isRunning()) {
      ProcessHandle.of(pid).ifPresent(ProcessHandle::destroyForcibly);
      if (!Patience.await(10_000, () -> !isRunning())) {
        throw new IOException("process " + pid + " survived being killed");
      }
    }
  }

  /** Sends a signal that Java has no call for, such as STOP. */
  public void signal(String name) throws IOException {
    signal(name, List.of(this));
  }

  /** Sends it to several at once. */
  public static void signal(String name, List<Daemon> daemons) throws IOException {
    String pids =
        daemons.stream()
            .filter(Daemon::isRunning)
            .map(daemon -> " " + daemon.pid())
            .collect(Collectors.joining());
    if (!pids.isEmpty()) {
      new ProcessBuilder("sh", "-c", "kill -" + name + pids).start().onExit().join();
    }
  }

  /** The end of its log, to explain a failure. */
  public String lastWords() throws IOException {
    List<String> lines =
        new String(Files.readAllBytes(log), StandardCharsets.UTF_8)
            .lines()
            .filter(line -> !line.startsWith("\t"))
            .toList();
    return lines.subList(Math.max(0, lines.size() - 3), lines.size()).stream()
        .collect(Collectors.joining("\n  ", log + " ends with:\n  ", ""));
  }

  private static String tag(Path log) {
    return "-Dinsitu.log=" + log;
  }
}
