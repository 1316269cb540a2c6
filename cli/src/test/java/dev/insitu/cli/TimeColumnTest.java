package dev.insitu.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.reference.trace.TimeColumn;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Random;
import org.junit.jupiter.api.Test;

class TimeColumnTest {
  @Test
  void timesThatFollowEachOtherCloselyAreReadExactlyUnderAnyOffset() {
    Random random = new Random(1);
    TimeColumn times = new TimeColumn(null);
    ZoneOffset offset = ZoneOffset.UTC;
    for (int i = 0; i < 20_000; i++) {
      if (random.nextInt(20) == 0) {
        offset =
            ZoneOffset.ofTotalSeconds(random.nextInt(-72, 73) * (random.nextBoolean() ? 900 : 7));
      }
      long nanos = random.nextInt(100) * (long) Math.pow(10, random.nextInt(10));
      Instant time = Instant.ofEpochSecond(1_799_000_000L + i, nanos);
      String text = DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(time.atOffset(offset));

      assertThat(times.read(text)).as(text).isEqualTo(time.toEpochMilli());
    }
  }
}
