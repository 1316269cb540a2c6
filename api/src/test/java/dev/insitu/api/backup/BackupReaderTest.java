package dev.insitu.api.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.insitu.protocol.proto.BackupEnd;
import dev.insitu.protocol.proto.BackupHead;
import dev.insitu.protocol.proto.BackupPiece;
import dev.insitu.protocol.proto.SavedRule;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupReaderTest {
  private static final BackupPiece END =
      BackupPiece.newBuilder().setEnd(BackupEnd.getDefaultInstance()).build();
  private static final List<BackupPiece> PIECES =
      List.of(head(10), rule("first"), rule("second"), END);

  @TempDir Path folder;

  @Test
  void everyCutAndEveryChangedBitIsRefused() throws IOException {
    byte[] whole = file(PIECES, 0, 1, 2, 3);
    assertThat(read(whole)).isEqualTo(PIECES);
    for (int bit = 0; bit < whole.length * Byte.SIZE; bit++) {
      byte[] changed = whole.clone();
      changed[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      assertRefused(changed);
      assertRefused(Arrays.copyOf(whole, bit / Byte.SIZE));
    }
    assertRefused(Arrays.copyOf(whole, whole.length + 1));
  }

  @Test
  void soIsAPieceThatIsDroppedMovedOrRepeated() {
    assertRefused(file(PIECES, 0, 1, 3));
    assertRefused(file(PIECES, 0, 2, 1, 3));
    assertRefused(file(PIECES, 0, 1, 1, 2, 3));
  }

  @Test
  void aLaterBuildsBackupNamesThatBuild() {
    assertThatThrownBy(() -> read(file(List.of(head(99), END), 0, 1)))
        .hasMessageContaining("insitu 9.0.0");
  }

  private static BackupPiece head(int level) {
    return BackupPiece.newBuilder()
        .setHead(BackupHead.newBuilder().setLevel(level).setBuild("9.0.0"))
        .build();
  }

  private static BackupPiece rule(String name) {
    return BackupPiece.newBuilder().setRule(SavedRule.newBuilder().setName(name)).build();
  }

  private static byte[] file(List<BackupPiece> pieces, int... order) {
    List<byte[]> frames = pieces.stream().map(new BackupWriter()::encode).toList();
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    Arrays.stream(order).mapToObj(frames::get).forEach(file::writeBytes);
    return file.toByteArray();
  }

  private void assertRefused(byte[] file) {
    assertThatThrownBy(() -> read(file)).isInstanceOf(BackupReader.Damaged.class);
  }

  private List<BackupPiece> read(byte[] file) throws IOException {
    List<BackupPiece> pieces = new ArrayList<>();
    try (BackupReader reader = new BackupReader(Files.write(folder.resolve("backup"), file))) {
      while (!pieces.contains(END)) {
        pieces.add(reader.next());
      }
    }
    return pieces;
  }
}
