package dev.insitu.cli.rules;

import dev.insitu.host.config.ConfigException;
import dev.insitu.ingest.TextFile;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.error.Mark;
import org.yaml.snakeyaml.error.MarkedYAMLException;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.NodeTuple;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.SequenceNode;
import org.yaml.snakeyaml.nodes.Tag;

/**
 * A part of a YAML file, with aliases and merges resolved. A scalar stays the text that was
 * written, so the key 0012 is no octal number and NO is no boolean. A mistake has its place.
 *
 * @param shape tells the user what the file should look like
 */
record YamlNode(Path file, String shape, Node node) {
  private static final Set<Tag> PLAIN_TAGS =
      Set.of(Tag.STR, Tag.INT, Tag.FLOAT, Tag.BOOL, Tag.TIMESTAMP, Tag.NULL, Tag.MAP, Tag.SEQ);

  YamlNode {
    if (!PLAIN_TAGS.contains(node.getTag())) {
      throw at(file, node.getStartMark(), "the tag " + node.getTag() + " is not supported", shape);
    }
  }

  /** The documents of a file, without empty ones. */
  static List<YamlNode> documents(Path file, String shape) throws IOException {
    LoaderOptions options = new LoaderOptions();
    options.setCodePointLimit(Integer.MAX_VALUE);
    // Aliases are not expanded, so they cost nothing until they are read.
    options.setMaxAliasesForCollections(Integer.MAX_VALUE);
    List<YamlNode> documents = new ArrayList<>();
    try {
      for (Node root : new Yaml(options).composeAll(new StringReader(TextFile.readWhole(file)))) {
        documents.add(new YamlNode(file, shape, root));
      }
    } catch (MarkedYAMLException malformed) {
      throw at(file, malformed.getProblemMark(), "not YAML: " + malformed.getProblem(), shape);
    } catch (YAMLException malformed) {
      throw new ConfigException(file, 1, 1, "not YAML: " + malformed.getMessage(), shape);
    }
    return documents.stream().filter(document -> !document.isNull()).toList();
  }

  String text() {
    if (node instanceof ScalarNode scalar) {
      return scalar.getValue();
    }
    throw mistake("a single value is expected here");
  }

  boolean isMapping() {
    return node instanceof MappingNode;
  }

  List<YamlNode> items() {
    if (node instanceof SequenceNode sequence) {
      return sequence.getValue().stream().map(this::child).toList();
    }
    throw mistake("a list is expected here");
  }

  /** The entries of a mapping, with those that it merges in by {@code <<}. */
  Map<String, YamlNode> entries() {
    if (!(node instanceof MappingNode mapping) || node.isTwoStepsConstruction()) {
      throw mistake("names with their values are expected here");
    }
    Map<String, YamlNode> entries = new LinkedHashMap<>();
    List<YamlNode> merged = new ArrayList<>();
    for (NodeTuple entry : mapping.getValue()) {
      YamlNode value = child(entry.getValueNode());
      if (entry.getKeyNode().getTag().equals(Tag.MERGE)) {
        merged.addAll(value.node instanceof SequenceNode ? value.items() : List.of(value));
      } else if (entries.put(child(entry.getKeyNode()).text(), value) != null) {
        YamlNode key = child(entry.getKeyNode());
        throw key.mistake(key.text() + " is given twice");
      }
    }
    merged.forEach(other -> other.entries().forEach(entries::putIfAbsent));
    return entries;
  }

  /** Refuses a mapping with any other entry. */
  void allowOnly(String... names) {
    entries()
        .forEach(
            (name, value) -> {
              if (!List.of(names).contains(name)) {
                throw value.mistake("there is no setting named " + name);
              }
            });
  }

  Optional<YamlNode> find(String name) {
    return Optional.ofNullable(entries().get(name)).filter(value -> !value.isNull());
  }

  YamlNode get(String name) {
    return find(name).orElseThrow(() -> mistake(name + " is missing"));
  }

  ConfigException mistake(String reason) {
    return at(file, Objects.requireNonNull(node.getStartMark()), reason, shape);
  }

  private boolean isNull() {
    return node.getTag().equals(Tag.NULL);
  }

  private YamlNode child(Node child) {
    return new YamlNode(file, shape, child);
  }

  private static ConfigException at(Path file, Mark place, String reason, String shape) {
    return new ConfigException(file, place.getLine() + 1, place.getColumn() + 1, reason, shape);
  }
}
