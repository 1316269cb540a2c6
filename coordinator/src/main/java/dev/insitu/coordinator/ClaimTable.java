package dev.insitu.coordinator;

import dev.insitu.protocol.Statement;
import dev.insitu.protocol.Terms;
import dev.insitu.protocol.Time;
import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.objects.ObjectOpenCustomHashSet;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The keys of which nothing is known but a claim or a few: nearly all of a carrier's phones. Each
 * is one small byte array, and becomes a {@link Dossier} only while something happens to it.
 */
final class ClaimTable {
  /** The table is cut into so many parts that growing one is never a noticeable pause. */
  private static final int PARTS = 1024;

  private static final int LONGEST_KEY = 255;

  /** A site, its generation, a level, and the start in grains. */
  private static final int CLAIM_BYTES = 2 + 1 + 1 + 4;

  private static final int FROM_DAWN = Integer.MIN_VALUE;

  /** An entry is the length of its key, the key, and the claims. Only the key identifies it. */
  private static final Hash.Strategy<byte[]> BY_KEY =
      new Hash.Strategy<>() {
        @Override
        public int hashCode(byte[] entry) {
          int hash = 0;
          for (int i = claimsAt(entry) - 1; i > 0; i--) {
            hash = (hash + entry[i]) * 0x01000193;
          }
          return hash;
        }

        @Override
        public boolean equals(byte @Nullable [] one, byte @Nullable [] other) {
          return one == null || other == null
              ? one == other
              : Arrays.equals(one, 0, claimsAt(one), other, 0, claimsAt(other));
        }
      };

  private final List<ObjectOpenCustomHashSet<byte[]>> parts =
      Stream.generate(() -> new ObjectOpenCustomHashSet<>(0, BY_KEY)).limit(PARTS).toList();

  /**
   * A site's claims of an earlier generation are void. One that wraps around only claims too much.
   */
  private final byte[] generations;

  private int size;

  ClaimTable(int sites) {
    this.generations = new byte[sites];
  }

  int size() {
    return size;
  }

  void forget(SiteView site) {
    generations[site.index]++;
  }

  /** Stores a dossier if it has nothing but plain claims, and returns whether it did. */
  boolean put(Dossier dossier) {
    byte[] key = dossier.key.getBytes(StandardCharsets.UTF_8);
    if (key.length > LONGEST_KEY || !dossier.sightings().isEmpty()) {
      return false;
    }
    ByteBuffer entry =
        ByteBuffer.allocate(1 + key.length + CLAIM_BYTES * dossier.parties())
            .put((byte) key.length)
            .put(key);
    for (int party = 0; party < dossier.parties(); party++) {
      Statement.Claim claim = dossier.terms(party).asClaim(0, dossier.key);
      if (claim == null) {
        return false;
      }
      int site = dossier.site(party);
      entry
          .putChar((char) site)
          .put(generations[site])
          .put((byte) claim.level())
          .putInt(
              claim.fromMs() == Time.DAWN
                  ? FROM_DAWN
                  : Math.toIntExact(Math.floorDiv(claim.fromMs(), Time.GRAIN_MS)));
    }
    size += partOf(dossier.key).add(entry.array()) ? 1 : 0;
    return true;
  }

  /** The key's dossier, which is blank if the key has no claims. */
  Dossier get(String key, boolean remove) {
    Dossier dossier = new Dossier(key);
    byte[] text = key.getBytes(StandardCharsets.UTF_8);
    byte[] entry =
        text.length > LONGEST_KEY
            ? null
            : partOf(key)
                .get(
                    ByteBuffer.allocate(1 + text.length).put((byte) text.length).put(text).array());
    if (entry == null) {
      return dossier;
    }
    for (ByteBuffer claims = ByteBuffer.wrap(entry).position(claimsAt(entry));
        claims.hasRemaining(); ) {
      int site = claims.getChar();
      boolean current = claims.get() == generations[site];
      int level = claims.get();
      int from = claims.getInt();
      if (current) {
        dossier.setTerms(
            site,
            Terms.SILENT.after(
                new Statement.Claim(
                    0, key, from == FROM_DAWN ? Time.DAWN : from * Time.GRAIN_MS, level)));
      }
    }
    size -= remove && partOf(key).remove(entry) ? 1 : 0;
    return dossier;
  }

  private ObjectOpenCustomHashSet<byte[]> partOf(String key) {
    return parts.get(Math.floorMod(key.hashCode(), PARTS));
  }

  private static int claimsAt(byte[] entry) {
    return 1 + Byte.toUnsignedInt(entry[0]);
  }
}
