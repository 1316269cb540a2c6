package dev.insitu.api.routes;

import dev.insitu.api.http.Request;
import dev.insitu.api.http.Route;
import dev.insitu.rules.ListEntries;
import java.nio.file.Path;
import java.util.OptionalLong;

/** Takes the file of a list or of a table. */
abstract class ListFileHandler implements Route.FileHandler {
  private static final String SEEN = "Seen-Changed-At";

  private final CoordinatorApi api;

  ListFileHandler(CoordinatorApi api) {
    this.api = api;
  }

  @Override
  public final long mostBytes() {
    return ListEntries.MOST_FILE_BYTES;
  }

  @Override
  public final Path newFile() {
    return api.lists().newUploadFile();
  }

  static long changedMs(Request upload) {
    return Math.max(1, upload.time("changed_at", Long.MAX_VALUE));
  }

  static OptionalLong seenMs(Request upload) {
    return upload.header(SEEN).stream().mapToLong(it -> Request.number(SEEN, it)).findAny();
  }
}
