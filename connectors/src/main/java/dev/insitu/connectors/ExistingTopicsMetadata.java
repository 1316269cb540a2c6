package dev.insitu.connectors;

import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.internals.ProducerMetadata;
import org.apache.kafka.common.internals.ClusterResourceListeners;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.utils.internals.LogContext;

/**
 * Keeps a producer from creating the topics that it asks about, so that a misspelt or deleted one
 * is noticed. Only consumers have a setting for that.
 */
final class ExistingTopicsMetadata extends ProducerMetadata {
  ExistingTopicsMetadata(ProducerConfig config) {
    super(
        config.getLong(ProducerConfig.RETRY_BACKOFF_MS_CONFIG),
        config.getLong(ProducerConfig.RETRY_BACKOFF_MAX_MS_CONFIG),
        config.getLong(ProducerConfig.METADATA_MAX_AGE_CONFIG),
        config.getLong(ProducerConfig.METADATA_MAX_IDLE_CONFIG),
        new LogContext(),
        new ClusterResourceListeners());
    ClientUtils.maybeBootstrapMetadataSynchronously(
        config, config.getList(ProducerConfig.BOOTSTRAP_SERVERS_CONFIG), this);
  }

  @Override
  public synchronized MetadataRequest.Builder newMetadataRequestBuilder() {
    return MetadataRequest.Builder.forTopicNames(super.newMetadataRequestBuilder().topics(), false);
  }

  @Override
  public synchronized MetadataRequest.Builder newMetadataRequestBuilderForNewTopics() {
    return MetadataRequest.Builder.forTopicNames(
        super.newMetadataRequestBuilderForNewTopics().topics(), false);
  }
}
