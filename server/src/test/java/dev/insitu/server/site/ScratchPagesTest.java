package dev.insitu.server.site;

import static dev.insitu.site.store.Pages.PAGE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScratchPagesTest {
  private static final long MEMORY_BYTES = 4L * PAGE_BYTES;

  @TempDir Path folder;

  @Test
  void oldPagesLeaveMemoryAndTheirFilesGoWhenTheyExpire() throws IOException {
    Files.writeString(folder.resolve("pages-9"), "of an earlier start");
    try (ScratchPages pages = new ScratchPages(folder, MEMORY_BYTES)) {
      add(pages, 0, 300);
      pages.discardBefore(140);
      add(pages, 300, 340);

      assertThat(pages.heldBytes()).isLessThanOrEqualTo(3 * MEMORY_BYTES);
      assertThat(folder.toFile().list()).containsExactlyInAnyOrder("pages-1", "pages-2");
      assertReadable(pages, 140, 340);
    }
  }

  @Test
  void pagesThatCannotBeWrittenStayInMemoryUntilTheyCan() throws IOException {
    Path obstacle = Files.createFile(folder.resolve("scratch"));
    try (ScratchPages pages = new ScratchPages(obstacle, MEMORY_BYTES)) {
      add(pages, 0, 40);
      assertThat(pages.heldBytes()).isEqualTo(40L * PAGE_BYTES);

      Files.delete(obstacle);
      add(pages, 40, 50);
      assertThat(pages.heldBytes()).isLessThanOrEqualTo(3 * MEMORY_BYTES);
      assertReadable(pages, 0, 50);
    }
  }

  @Test
  void aChangedByteIsNoticedByTheReadsThatCoverIt() throws IOException {
    try (ScratchPages pages = new ScratchPages(folder, MEMORY_BYTES)) {
      add(pages, 0, 40);
      try (RandomAccessFile file = new RandomAccessFile(folder.resolve("pages-0").toFile(), "rw")) {
        file.write(~page(0)[0]);
      }

      assertThatThrownBy(() -> pages.read(0, 0, new byte[4], 0, 4))
          .hasMessageContaining("checksum is wrong");
      byte[] rest = new byte[PAGE_BYTES - 2000];
      pages.read(0, 2000, rest, 0, rest.length);
      assertThat(rest).isEqualTo(Arrays.copyOfRange(page(0), 2000, PAGE_BYTES));
    }
  }

  private static void add(ScratchPages pages, int from, int until) {
    for (int number = from; number < until; number++) {
      pages.add(page(number));
    }
  }

  private static void assertReadable(ScratchPages pages, int from, int until) {
    for (int number = from; number < until; number++) {
      byte[] read = new byte[20];
      pages.read(number, 7 * number, read, 4, 16);
      assertThat(read).endsWith(Arrays.copyOfRange(page(number), 7 * number, 7 * number + 16));
    }
  }

  private static byte[] page(int number) {
    byte[] page = new byte[PAGE_BYTES];
    new Random(number).nextBytes(page);
    return page;
  }
}
