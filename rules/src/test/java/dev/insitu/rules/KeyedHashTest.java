package dev.insitu.rules;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class KeyedHashTest {
  /** The secret and the messages are the bytes 0, 1, 2 and so on. */
  @Test
  void itGivesThePublishedValuesOfSipHash() {
    long low = 0x0706050403020100L;
    long high = 0x0f0e0d0c0b0a0908L;
    String eightBytes = new String(new char[] {0x0100, 0x0302, 0x0504, 0x0706});

    assertThat(KeyedHash.of("", low, high)).isEqualTo(0x726fdb47dd0e0e31L);
    assertThat(KeyedHash.of(eightBytes, low, high)).isEqualTo(0x93f5f5799a932462L);
  }

  @Test
  void aSecretThatComesAfterTheFirstHashChangesNothing() {
    long before = KeyedHash.of("key");

    assertThat(KeyedHash.useSecret(1, 2)).isFalse();
    assertThat(KeyedHash.of("key")).isEqualTo(before);
  }
}
