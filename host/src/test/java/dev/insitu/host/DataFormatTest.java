package dev.insitu.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.cluster.ShardSecret;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataFormatTest {
  @Test
  void aFolderOfThisReleaseIsTakenAgain(@TempDir Path root) throws IOException {
    Path data = root.resolve("data");
    DataFormat.claim(data);
    Files.createDirectory(data.resolve("log"));
    DataFormat.claim(data);
  }

  @Test
  void theMarkLetsOlderBuildsInUntilTheLevelIsRaisedAndNeverFalls(@TempDir Path data)
      throws IOException {
    DataFormat.claim(data);
    assertThat(data.resolve("format")).hasContent("8");

    DataFormat.raise(data, FeatureLevel.V9);
    DataFormat.claim(data);
    DataFormat.raise(data, FeatureLevel.V8);
    assertThat(data.resolve("format")).hasContent("9");
  }

  @Test
  void onlyItsOwnerCanEnterANewFolderOrAnOldOne(@TempDir Path root) throws IOException {
    Path data = root.resolve("data");
    for (int start = 0; start < 2; start++) {
      DataFormat.claim(data);
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(data)))
          .isEqualTo("rwx------");
      Files.setPosixFilePermissions(data, PosixFilePermissions.fromString("rwxr-xr-x"));
    }
  }

  @Test
  void aFolderOfAnotherReleaseIsRefusedAndLeftAlone(@TempDir Path data) throws IOException {
    Files.createDirectory(data.resolve("log"));
    assertThatThrownBy(() -> DataFormat.claim(data)).hasMessageContaining("data of format 1");
    assertThat(data.toFile().list()).containsExactly("log");

    Files.writeString(data.resolve("format"), "99\n");
    assertThatThrownBy(() -> DataFormat.claim(data)).hasMessageContaining("data of format 99");
    assertThat(data.resolve("format")).hasContent("99");
  }

  @Test
  void aFolderKeepsTheSecretOfItsShards(@TempDir Path data) throws IOException {
    DataFormat.claimSharding(data, new ShardSecret(1, 2));
    DataFormat.claimSharding(data, new ShardSecret(1, 2));
    assertThatThrownBy(() -> DataFormat.claimSharding(data, ShardSecret.NONE))
        .hasMessageContaining("another shardSecret");
  }

  @Test
  void aDamagedMarkOfTheSecretIsMendedAsTheRefusalSays(@TempDir Path data) throws IOException {
    ShardSecret secret = new ShardSecret(1, 2);
    Path damaged = data.resolve("c0");
    DataFormat.claimSharding(data.resolve("c1"), secret);
    DataFormat.claimSharding(damaged, secret);
    Files.writeString(damaged.resolve("sharding"), "1");
    assertThatThrownBy(() -> DataFormat.claimSharding(damaged, secret))
        .hasMessageContaining("copy that file from another coordinator");

    Files.write(damaged.resolve("sharding"), Files.readAllBytes(data.resolve("c1/sharding")));
    DataFormat.claimSharding(damaged, secret);
  }

  @Test
  void aLogThatComesWithoutItsMarkIsNotTakenUnderASecret(@TempDir Path data) throws IOException {
    Files.createDirectory(data.resolve("log"));
    assertThatThrownBy(() -> DataFormat.claimSharding(data, new ShardSecret(1, 2)))
        .hasMessageContaining("sharding is missing");
  }
}
