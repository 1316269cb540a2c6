package dev.insitu.lab.traffic;

import java.io.BufferedReader;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The rows of a CSV file after its header line, quoted as in RFC 4180. */
final class CsvRows implements Closeable {
  private final Path file;
  private final BufferedReader reader;
  private final List<String> header;
  private final List<String> fields = new ArrayList<>();
  private long line;
  private long charactersRead;

  CsvRows(Path file) throws IOException {
    this.file = file;
    this.reader =
        new BufferedReader(
            new InputStreamReader(Files.newInputStream(file), StandardCharsets.UTF_8), 1 << 16);
    read();
    header = fields.stream().map(name -> name.replace("\uFEFF", "").strip()).toList();
  }

  int positionOf(String column) {
    if (!header.contains(column)) {
      throw new TraceException(file, 1, "the header has no column '" + column + "'");
    }
    return header.indexOf(column);
  }

  /** Moves to the next row, if there is one. */
  boolean advance() {
    try {
      if (read() && fields.size() != header.size()) {
        throw mistake("%d fields, but the header has %d".formatted(fields.size(), header.size()));
      }
      return !fields.isEmpty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  String field(int position) {
    return fields.get(position);
  }

  long charactersRead() {
    return charactersRead;
  }

  TraceException mistake(String reason) {
    return new TraceException(file, line, reason);
  }

  private boolean read() throws IOException {
    fields.clear();
    for (String text; (text = reader.readLine()) != null; ) {
      count(text);
      if (text.indexOf('"') >= 0) {
        splitQuoted(text);
        return true;
      } else if (!text.isEmpty()) {
        int start = 0;
        for (int comma; (comma = text.indexOf(',', start)) >= 0; start = comma + 1) {
          fields.add(text.substring(start, comma));
        }
        fields.add(text.substring(start));
        return true;
      }
    }
    return false;
  }

  private void splitQuoted(String firstLine) throws IOException {
    StringBuilder field = new StringBuilder();
    boolean quoted = false;
    for (String text = firstLine; text != null; text = reader.readLine()) {
      if (quoted) {
        count(text);
        field.append('\n');
      }
      for (int i = 0; i < text.length(); i++) {
        char next = text.charAt(i);
        if (quoted && text.startsWith("\"\"", i)) {
          field.append(text.charAt(++i));
        } else if (next == '"') {
          quoted = !quoted;
        } else if (next == ',' && !quoted) {
          fields.add(field.toString());
          field.setLength(0);
        } else {
          field.append(next);
        }
      }
      if (!quoted) {
        fields.add(field.toString());
        return;
      }
    }
    throw mistake("a quote is never closed");
  }

  private void count(String text) {
    line++;
    charactersRead += text.length() + 1;
  }

  @Override
  public void close() throws IOException {
    reader.close();
  }
}
