package dev.insitu.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the script as a release archive has it, beside a jar that names this test's classes. */
class LauncherTest {
  @Test
  void onASmallMachineStandardOutputHasOnlyResults(@TempDir Path folder) throws Exception {
    Manifest manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    manifest
        .getMainAttributes()
        .put(
            Attributes.Name.CLASS_PATH,
            Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
                .map(entry -> Path.of(entry).toUri().toString())
                .collect(joining(" ")));
    Path jar = Files.createDirectory(folder.resolve("lib")).resolve("all.jar");
    new JarOutputStream(Files.newOutputStream(jar), manifest).close();
    Files.copy(Path.of("../insitu"), folder.resolve("insitu"));
    Files.writeString(
        folder.resolve("rules.sql"),
        "CREATE STREAM s (n INT); CREATE RULE r ON s WITHIN 1 MINUTE HAVING MAX(n) > 1");
    Files.writeString(folder.resolve("s.csv"), "time,site,n\n0,s0,2\n");

    ProcessBuilder command =
        new ProcessBuilder("bash", "insitu", "reference", "--rules", "rules.sql", "s.csv")
            .directory(folder.toFile())
            .redirectError(ProcessBuilder.Redirect.DISCARD);
    command.environment().put("JAVA_HOME", System.getProperty("java.home"));
    command.environment().put("INSITU_JAVA_OPTIONS", "-XX:MaxRAM=1g");
    Process reference = command.start();

    assertThat(new String(reference.getInputStream().readAllBytes(), UTF_8).lines())
        .singleElement()
        .asString()
        .startsWith("{");
    assertThat(reference.waitFor()).isZero();
  }
}
