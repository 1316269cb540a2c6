package dev.insitu.connectors;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** It needs a JVM that has loaded neither library, as each class of this module gets. */
class NativeCodecsTest {
  @ParameterizedTest
  @CsvSource({"zstd, ZstdTempFolder", "snappy, org.xerial.snappy.tempdir"})
  void aLibraryThatCouldNotBeUnpackedWorksAtTheNextTry(
      String compression, String folderProperty, @TempDir Path folder) throws Exception {
    System.setProperty(folderProperty, Files.createFile(folder.resolve("no-folder")).toString());
    assertThatThrownBy(() -> NativeCodecs.load(compression)).isInstanceOf(KafkaException.class);

    System.setProperty(folderProperty, folder.toString());
    NativeCodecs.load(compression);

    MemoryRecords packed =
        MemoryRecords.withRecords(
            Compression.of(compression).build(), new SimpleRecord(new byte[9]));
    assertThat(packed.records().iterator().next().valueSize()).isEqualTo(9);
  }
}
