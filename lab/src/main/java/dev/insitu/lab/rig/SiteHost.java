package dev.insitu.lab.rig;

import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.insitu.host.clock.MachineClocks;
import dev.insitu.host.config.Deployment;
import dev.insitu.host.config.DeploymentFolder;
import dev.insitu.lab.client.Crew;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Script;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * A process that runs every so-manyth site of a deployment. It writes {@link SiteNews} as lines of
 * JSON, plays the {@link Timetable} that it reads, and ends when its input does.
 */
public final class SiteHost {
  static final ObjectMapper JSON = new ObjectMapper();

  private static final long NEWS_MS = 200;

  private SiteHost() {}

  /** Takes the deployment's folder, this host's number, and the numbers of hosts and threads. */
  public static void main(String[] arguments) throws IOException {
    DeploymentFolder folder = new DeploymentFolder(Path.of(arguments[0]));
    int host = Integer.parseInt(arguments[1]);
    int hosts = Integer.parseInt(arguments[2]);
    int threadCount = Integer.parseInt(arguments[3]);
    Deployment deployment = Deployment.read(folder.deploymentFile());
    Shards.useSecret(deployment.shardSecret());
    // Profilers write to the standard output too, so news takes the descriptor for errors.
    PrintWriter out = new PrintWriter(System.err, true, StandardCharsets.UTF_8);
    System.setErr(System.out);

    List<Topology.Group> sites = deployment.topology().sites();
    MachineClocks machine = new MachineClocks(java.time.Clock.systemUTC());
    List<SiteThread> threads = new ArrayList<>();
    for (int i = 0; i < threadCount; i++) {
      Map<Integer, String> members = new TreeMap<>();
      for (int site = host + i * hosts; site < sites.size(); site += hosts * threadCount) {
        members.put(site, sites.get(site).members().get(0));
      }
      threads.add(new SiteThread(folder, members, machine));
    }
    try (Crew crew = new Crew()) {
      for (SiteThread thread : threads) {
        crew.start(() -> thread.end().join());
        crew.start(() -> tell(thread, out));
      }
      crew.await(crew.start(() -> obey(threads, deployment)));
    } catch (IOException | InterruptedException failure) {
      System.out.println("The sites have stopped: " + failure);
      System.exit(1);
    }
    System.exit(0);
  }

  private static void tell(SiteThread thread, PrintWriter out)
      throws IOException, InterruptedException {
    while (true) {
      out.println(JSON.writeValueAsString(thread.takeNews().join()));
      Thread.sleep(NEWS_MS);
    }
  }

  private static void obey(List<SiteThread> threads, Deployment deployment) throws IOException {
    List<Rule> rules = Script.parse(Files.readString(deployment.rules())).rules();
    Executor makers = Executors.newFixedThreadPool(threads.size());
    for (MappingIterator<Timetable> orders = JSON.readerFor(Timetable.class).readValues(System.in);
        orders.hasNextValue(); ) {
      Timetable timetable = orders.nextValue();
      KeySample sample = new KeySample(timetable, rules);
      threads.forEach(thread -> thread.play(timetable, sample, makers));
    }
  }
}
