package dev.insitu.ingest;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/**
 * Inflates all members of a gzip file. {@link GZIPInputStream} alone takes anything but a sound
 * header after a member for the end of the file, and would drop the later members in silence. Here,
 * zeros between members are padding, and any other bytes are an error.
 */
public final class GzipMembers extends InputStream {
  private static final int BUFFER_SIZE = 16 << 10;
  private static final int LONGEST_HEADER = 128 << 10;
  private static final int TRAILER_SIZE = 8;

  private final BufferedInputStream packed;
  private final long soundBytes;
  private @Nullable Member member;
  private long inflatedBytes;
  private long verifiedBytes;

  public GzipMembers(InputStream packed) {
    this(packed, Long.MAX_VALUE);
  }

  /**
   * @param soundBytes it reports damage once it has given so many bytes
   */
  public GzipMembers(InputStream packed, long soundBytes) {
    this.packed = new BufferedInputStream(packed, BUFFER_SIZE);
    this.soundBytes = soundBytes;
  }

  /**
   * The inflated size of the members before the first damaged one, or {@link Long#MAX_VALUE} if
   * none is damaged. Data that is only cut short is right as far as it goes.
   */
  public static long soundBytes(InputStream packed) throws IOException {
    GzipMembers members = new GzipMembers(packed);
    try (members) {
      members.transferTo(OutputStream.nullOutputStream());
      return Long.MAX_VALUE;
    } catch (EOFException cutShort) {
      return Long.MAX_VALUE;
    } catch (ZipException damaged) {
      return members.verifiedBytes;
    }
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    if (length == 0) {
      return 0;
    } else if (inflatedBytes == soundBytes) {
      throw new ZipException("the next member is damaged");
    }
    while (true) {
      if (member == null) {
        if (!skipPadding()) {
          return -1;
        }
        member = new Member();
      }
      int count = member.read(into, offset, (int) Math.min(length, soundBytes - inflatedBytes));
      if (count >= 0) {
        inflatedBytes += count;
        return count;
      }
      member.leave();
      member = null;
      verifiedBytes = inflatedBytes;
    }
  }

  /** False at the end of the file. */
  private boolean skipPadding() throws IOException {
    int next;
    do {
      packed.mark(1);
      next = packed.read();
    } while (next == 0);
    packed.reset();
    return next > 0;
  }

  @Override
  public void close() throws IOException {
    (member == null ? packed : member).close();
  }

  /** One member, and those after it that the JDK goes on to by itself. */
  private final class Member extends GZIPInputStream {
    Member() throws IOException {
      super(packed, BUFFER_SIZE);
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
      // The JDK calls this again for each member that it goes on to.
      if (inf.getBytesWritten() == 0) {
        verifiedBytes = inflatedBytes;
      }
      return super.read(into, offset, length);
    }

    @Override
    protected void fill() throws IOException {
      packed.mark(BUFFER_SIZE + LONGEST_HEADER);
      super.fill();
    }

    /** Gives back the bytes that were read beyond the trailer. */
    void leave() throws IOException {
      packed.reset();
      packed.skipNBytes((long) len - inf.getRemaining() + TRAILER_SIZE);
      inf.end();
    }
  }
}
