package dev.insitu.lab.cluster;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.insitu.host.config.Secrets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Records in files that another process may read at any moment. */
public final class JsonFiles {
  static final ObjectMapper JSON = new ObjectMapper();

  private JsonFiles() {}

  public static <T> T read(Path file, Class<T> type) throws IOException {
    return JSON.readValue(Files.readAllBytes(file), type);
  }

  public static void write(Path file, Object value) throws IOException {
    Secrets.write(file, JSON.writerWithDefaultPrettyPrinter().writeValueAsString(value) + "\n");
  }
}
