package dev.insitu.rules;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.rules.Predicate.ColumnRef;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Keys are stored and sent as they are spelled, so no build may spell one in another way. */
class PartitionKeyTest {
  private static final PartitionKey.Part TEXT =
      new PartitionKey.Part(new ColumnRef(0), Schema.Type.TEXT, 0);

  @Test
  void controlCharactersInAKeyOfSeveralPartsAreEscapedAsInJson() {
    List<String> parts = List.of("\0\13\37 ", "\b\f\n\r\t\"\\\177");

    String key =
        new PartitionKey(List.of(TEXT, TEXT)).spell(part -> new Value.Text(parts.get(part)));

    assertThat(key).isEqualTo("[\"\\u0000\\u000b\\u001f \",\"\\b\\f\\n\\r\\t\\\"\\\\\177\"]");
  }
}
