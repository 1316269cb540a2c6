package dev.insitu.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RedactorTest {
  private final ByteArrayOutputStream written = new ByteArrayOutputStream();
  private final PrintStream log =
      Redactor.around(new PrintStream(written, true, UTF_8), List.of("open-sesame"));

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          key=+385911234567,                     | key=***67,
          keys/%2B385911234567                   | keys/%2B***67
          0911234567 and +385 (91) 123-4567      | ***67 and ***67
          key "iva.horvat+1@mail.example.com"    | key "***@mail.example.com"
          keys/željko%40example.hr               | keys/***%40example.hr
          at java.base@17.0.15/java.lang.Thread  | at java.base@17.0.15/java.lang.Thread
          the token open-sesame                  | the token ***
          Authorization: bearer whatever         | Authorization: bearer ***
          0123456789abcdef0123456789abcdef       | ***
          2027-01-04T16:32:40.123+02:00 t:3, i:9 | 2027-01-04T16:32:40.123+02:00 t:3, i:9
          10.200.100.250:7401 in Zürich          | 10.200.100.250:7401 in Zürich
          from offset 123456789 to 123456799     | from offset 123456789 to 123456799
          offset 123456789 of 0911234567         | offset 123456789 of ***67
          """)
  void hidesSecretsEvenIfTheyAreWrittenInPieces(String said, String logged) {
    said.chars().forEach(letter -> log.append((char) letter).flush());
    log.println();
    assertThat(written.toString(UTF_8).strip()).isEqualTo(logged);
  }

  @Test
  void coversTheCausesOfAnException() {
    new IllegalStateException("a bug", new NumberFormatException("+385911234567"))
        .printStackTrace(log);
    assertThat(written.toString(UTF_8)).contains("***67").doesNotContain("12345");
  }
}
