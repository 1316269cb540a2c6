package dev.insitu.server.coordinator;

import com.sun.jna.NativeLibrary;
import dev.insitu.host.NativeFolder;
import dev.insitu.host.config.AddressBook;
import dev.insitu.host.config.NodeConfig;
import dev.insitu.protocol.cluster.Topology;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has Linux run the threads that every alert passes ahead of a coordinator's shards and compilers.
 * Those fill all cores for some seconds after a promotion. With only an equal share, the log's
 * threads then fall behind the storm, and no other thread can help them.
 *
 * <p>Threads are found by their names, since some are a library's, and a new one inherits the
 * priority of whichever started it. The others keep theirs, so they lose nothing to other programs.
 */
public final class UrgentThreads {
  private static final Logger LOG = LoggerFactory.getLogger(UrgentThreads.class);

  /** So many steps of {@code nice} give a thread about nine times the share of another. */
  static final int STEPS = 10;

  private static final int LEAST_NICE = -20;
  private static final long SCAN_MS = 2_000;
  private static final int PRIO_PROCESS = 0;

  /** In a thread's {@code stat}, among the fields that follow its name. */
  private static final int NICE_FIELD = 16;

  /** The kernel keeps the first 15 characters of a name. */
  private static final List<String> PREFIXES =
      List.of(
          "alert-log-",
          "alert-reader-",
          "Append-Entries-",
          "core-",
          "JRaft-",
          "link-codec-",
          "links-",
          "liveness-",
          "log-",
          "peer-codec-",
          "peers-");

  interface Scheduler {
    /** Returns whether that was allowed. */
    boolean setNice(int thread, int nice);
  }

  private record Task(String name, int nice) {}

  private final Path tasks;
  private final Scheduler scheduler;
  private final int usualNice;
  private final int urgentNice;

  UrgentThreads(Path process, Scheduler scheduler) {
    this.tasks = process.resolve("task");
    this.scheduler = scheduler;
    this.usualNice = read(process).map(Task::nice).orElse(0);
    this.urgentNice = Math.max(LEAST_NICE, usualNice - STEPS);
  }

  /** For a process that is one node and nothing else. On other systems it does nothing. */
  public static void keepAhead(NodeConfig config) {
    Path process = Path.of("/proc/self");
    // It keeps commits quick in a takeover, and is off beside a site, whose threads would lose
    // their
    // turns. The rig turns it on, as it gives the coordinators cores of their own. See
    // journal/a-log-short-of-cores.md.
    boolean hasOwnCores = Boolean.getBoolean("insitu.ownCores");
    if (config.isCoordinator()
        && (hasOwnCores || !isBesideASite(config.name(), config.topology(), config.peers()))
        && Files.isDirectory(process.resolve("task"))) {
      Path data = config.data();
      System.getProperties().putIfAbsent("jna.tmpdir", NativeFolder.forLibraries(data).toString());
      new DefaultThreadFactory("priorities", true).newThread(() -> run(process)).start();
    }
  }

  static boolean isBesideASite(String node, Topology topology, AddressBook addresses) {
    String host = addresses.of(node).http().host();
    return topology.sites().stream()
        .flatMap(site -> site.members().stream())
        .anyMatch(member -> addresses.of(member).http().host().equals(host));
  }

  private static void run(Path process) {
    try {
      UrgentThreads threads = new UrgentThreads(process, linux());
      while (threads.scan()) {
        Thread.sleep(SCAN_MS);
      }
      LOG.info(
          "This process may not raise its threads' priority, so alerts can be late when a takeover"
              + " fills its cores. Allow it with LimitNICE=-10, or 'ulimit -e 30'");
    } catch (IOException | LinkageError failure) {
      LOG.info("The threads' priorities can't be set: {}", failure.toString());
    } catch (InterruptedException stopped) {
      Thread.currentThread().interrupt();
    }
  }

  /** There, each thread has a priority of its own, under its id. */
  static Scheduler linux() {
    var setpriority = NativeLibrary.getProcess().getFunction("setpriority");
    return (thread, nice) -> setpriority.invokeInt(new Object[] {PRIO_PROCESS, thread, nice}) == 0;
  }

  /** Gives each thread its priority, and returns whether that is allowed. */
  boolean scan() throws IOException {
    try (DirectoryStream<Path> folders = Files.newDirectoryStream(tasks)) {
      for (Path folder : folders) {
        Task task = read(folder).orElse(null);
        if (task != null && task.nice() != niceFor(task)) {
          int thread = Integer.parseInt(folder.getFileName().toString());
          if (!scheduler.setNice(thread, niceFor(task)) && Files.exists(folder)) {
            return false;
          }
        }
      }
    }
    return true;
  }

  private int niceFor(Task task) {
    return PREFIXES.stream().anyMatch(task.name()::startsWith)
        ? urgentNice
        : Math.max(usualNice, task.nice());
  }

  /** It is empty for a thread that has ended. */
  private static Optional<Task> read(Path folder) {
    try {
      String stat = Files.readString(folder.resolve("stat"), StandardCharsets.ISO_8859_1);
      int end = stat.lastIndexOf(')');
      String nice = stat.substring(end + 2).split(" ", -1)[NICE_FIELD];
      return Optional.of(
          new Task(stat.substring(stat.indexOf('(') + 1, end), Integer.parseInt(nice)));
    } catch (IOException ended) {
      return Optional.empty();
    }
  }
}
