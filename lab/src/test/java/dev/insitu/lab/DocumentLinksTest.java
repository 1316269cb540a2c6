package dev.insitu.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The manual is read in the repository and in the release archive, so links must work in both. */
class DocumentLinksTest {
  private static final Path ROOT = Path.of("..").toAbsolutePath().normalize();

  /** The archive's pages have plain text in place of links to it. */
  private static final Path JOURNAL = ROOT.resolve("journal");

  private static final Pattern LINK = Pattern.compile("\\]\\(([^)#:\\s]*)(?:#([^)]*))?\\)");
  private static final Pattern INCLUDE = Pattern.compile("<include>(.*?)(/\\*\\*)?</include>");

  @Test
  void everyLinkOfTheManualLeadsToAFileAndAHeadingOfTheArchive() throws IOException {
    List<Path> shipped =
        INCLUDE
            .matcher(Files.readString(ROOT.resolve("release/archive.xml")))
            .results()
            .map(include -> ROOT.resolve(include.group(1)))
            .toList();
    List<String> dead = new ArrayList<>();
    for (Path page : pages()) {
      for (MatchResult link : LINK.matcher(Files.readString(page)).results().toList()) {
        Path target =
            link.group(1).isEmpty() ? page : page.resolveSibling(link.group(1)).normalize();
        if (!Files.exists(target)
            || (shipped.stream().noneMatch(target::startsWith) && !target.startsWith(JOURNAL))
            || (link.group(2) != null && !anchors(target).contains(link.group(2)))) {
          dead.add(ROOT.relativize(page) + " " + link.group());
        }
      }
    }
    assertThat(dead).isEmpty();
  }

  private static List<Path> pages() throws IOException {
    try (Stream<Path> top = Files.list(ROOT);
        Stream<Path> docs = Files.list(ROOT.resolve("docs"))) {
      return Stream.concat(top, docs).filter(file -> file.toString().endsWith(".md")).toList();
    }
  }

  private static List<String> anchors(Path page) throws IOException {
    return Files.readAllLines(page).stream()
        .filter(line -> line.startsWith("#"))
        .map(
            line ->
                line.toLowerCase(Locale.ROOT).replaceAll("[^\\w -]", "").strip().replace(' ', '-'))
        .toList();
  }
}
