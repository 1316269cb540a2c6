package dev.insitu.connectors;

import dev.insitu.host.config.KafkaSettings;
import java.util.Optional;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.SaslConfigs;
import org.apache.kafka.common.security.JaasContext;

/**
 * Reads {@code sasl.jaas.config} before a client does. Kafka's parser quotes the word at which it
 * fails, and after a slip in the quotes that is the password, or a part of it.
 */
public final class JaasCheck {
  private JaasCheck() {}

  /** What is wrong with it, in words that have nothing of its text. */
  public static Optional<String> mistakeIn(KafkaSettings settings) {
    if (!settings.client().containsKey(SaslConfigs.SASL_JAAS_CONFIG)
        || !settings.client().getOrDefault("security.protocol", "").matches("(?i)\\s*SASL.*")) {
      return Optional.empty();
    }
    ConfigDef only =
        new ConfigDef()
            .define(
                SaslConfigs.SASL_JAAS_CONFIG,
                ConfigDef.Type.PASSWORD,
                ConfigDef.Importance.HIGH,
                "");
    AbstractConfig resolved = new AbstractConfig(only, settings.client(), false);
    try {
      JaasContext.loadClientContext(resolved.values());
      return Optional.empty();
    } catch (IllegalArgumentException | KafkaException mayQuoteASecret) {
      return Optional.of(
          "Kafka can't use this sasl.jaas.config; write one login module that it allows, as in"
              + " MODULE required username=\"NAME\" password=\"PASSWORD\"; with a backslash before"
              + " each quotation mark and backslash within a value");
    }
  }
}
