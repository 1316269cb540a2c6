package dev.insitu.lab.promises.security;

import dev.insitu.protocol.bounds.Steps;
import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.rules.Schema;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Changes the fields of messages, and makes up whole ones. It goes by their declarations, so a new
 * field or message is forged as soon as it exists.
 */
final class Forger {
  record Field(Class<?> owner, String name) {
    @Override
    public String toString() {
      return owner.getSimpleName() + "." + name;
    }
  }

  private final Random random;
  private final LongSupplier nowMs;
  private final List<String> words;

  /** The words are the names and keys that mean something to the receiver. */
  Forger(Random random, LongSupplier nowMs, List<String> words) {
    this.random = random;
    this.nowMs = nowMs;
    this.words = words;
  }

  /** All fields of these types, and of whatever they hold. */
  static List<Field> fieldsOf(Class<?>... types) {
    Set<Field> fields = new LinkedHashSet<>();
    Arrays.stream(types).forEach(type -> collect(type, fields));
    return List.copyOf(fields);
  }

  private static void collect(Type type, Set<Field> fields) {
    if (type instanceof ParameterizedType list) {
      collect(list.getActualTypeArguments()[0], fields);
    } else if (type instanceof Class<?> kinds && kinds.isSealed()) {
      Arrays.stream(kinds.getPermittedSubclasses()).forEach(kind -> collect(kind, fields));
    } else if (type instanceof Class<?> owner && owner.isRecord()) {
      for (RecordComponent part : owner.getRecordComponents()) {
        if (fields.add(new Field(owner, part.getName()))) {
          collect(part.getGenericType(), fields);
        }
      }
    }
  }

  /**
   * A copy in which the chosen fields are false.
   *
   * @throws IllegalArgumentException if a constructor refuses that
   */
  Object falsify(Object value, Predicate<Field> chosen) {
    if (value instanceof List<?> list) {
      return list.stream().map(item -> falsify(item, chosen)).toList();
    } else if (!(value instanceof Record) || value instanceof Schema) {
      return value;
    }
    List<Object> parts = new ArrayList<>();
    for (RecordComponent part : value.getClass().getRecordComponents()) {
      Object old = read(part, value);
      parts.add(
          chosen.test(new Field(value.getClass(), part.getName()))
              ? other(part.getGenericType(), old)
              : falsify(old, chosen));
    }
    return construct(value.getClass(), parts.toArray());
  }

  private Object other(Type type, Object old) {
    if (old instanceof Boolean flag) {
      return !flag;
    } else if (old instanceof Long number && random.nextBoolean()) {
      return number + step();
    } else if (old instanceof Integer number && random.nextBoolean()) {
      return number + (int) step();
    } else if (old instanceof List<?> list) {
      List<?> more = oneOf(list, (List<?>) any(type));
      return oneOf(List.of(), Stream.concat(list.stream(), more.stream()).toList());
    }
    return any(type);
  }

  Object any(Type type) {
    if (type instanceof ParameterizedType list) {
      return Stream.generate(() -> any(list.getActualTypeArguments()[0]))
          .limit(random.nextInt(4))
          .toList();
    }
    Class<?> kind = (Class<?>) type;
    if (kind.isSealed()) {
      return any(oneOf(kind.getPermittedSubclasses()));
    } else if (kind == Schema.class) {
      return new Schema("calls", List.of(new Schema.Column("n", Schema.Type.INT)));
    } else if (kind.isRecord()) {
      return construct(
          kind,
          Arrays.stream(kind.getRecordComponents())
              .map(part -> any(part.getGenericType()))
              .toArray());
    }
    return kind.isEnum() ? oneOf(kind.getEnumConstants()) : plain(kind);
  }

  private Object plain(Class<?> kind) {
    if (kind == long.class) {
      return number();
    } else if (kind == int.class || kind == Integer.class) {
      return oneOf(
          0, 1, -1, random.nextInt(WeightLevel.UNLIMITED), WeightLevel.UNLIMITED, (int) number());
    } else if (kind == boolean.class) {
      return random.nextBoolean();
    } else if (kind == double.class) {
      return oneOf(0.0, 0.9, 1.0, 1.0000009, -1.0, 7.0, Double.MIN_VALUE, Double.NaN);
    } else if (kind == String.class) {
      return oneOf(
          words.get(random.nextInt(words.size())), oneOf("", "\0", "\ud800", "k".repeat(3000)));
    } else if (kind == Steps.class) {
      int[] levels = {level(), level()};
      return Steps.of(levels, new long[] {oneOf(nowMs.getAsLong() + step(), number() >> 7)});
    }
    byte[] bytes = new byte[random.nextInt(3)];
    random.nextBytes(bytes);
    return kind == BitSet.class ? BitSet.valueOf(bytes) : ByteBuffer.wrap(bytes);
  }

  private int level() {
    return oneOf(
        WeightLevel.NONE,
        WeightLevel.WHOLE,
        WeightLevel.UNLIMITED,
        random.nextInt(WeightLevel.UNLIMITED));
  }

  private long number() {
    long edge =
        oneOf(0L, Long.MIN_VALUE, Long.MAX_VALUE, Time.MIN_TIME, Time.MAX_TIME, 1L << 31, 1L << 54);
    long timeMs = nowMs.getAsLong() + step();
    return oneOf(
        edge, -edge, edge - 1, random.nextLong(), timeMs, timeMs / Topology.DEFAULT_BEAT_MS, 3L);
  }

  private long step() {
    return oneOf(1, -1) * oneOf(1L, 2L, 100L, 50_000L, 3_000_000L, 10_000_000L, 1L << 36);
  }

  @SafeVarargs
  private <T> T oneOf(T... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private static Object read(RecordComponent part, Object owner) {
    try {
      return part.getAccessor().invoke(owner);
    } catch (ReflectiveOperationException hidden) {
      throw new LinkageError(part.toString(), hidden);
    }
  }

  private static Object construct(Class<?> kind, Object[] parts) {
    Class<?>[] types =
        Arrays.stream(kind.getRecordComponents())
            .map(RecordComponent::getType)
            .toArray(Class<?>[]::new);
    try {
      Constructor<?> canonical = kind.getDeclaredConstructor(types);
      return canonical.newInstance(parts);
    } catch (InvocationTargetException refused) {
      throw new IllegalArgumentException(refused.getTargetException());
    } catch (ReflectiveOperationException hidden) {
      throw new LinkageError(kind.toString(), hidden);
    }
  }
}
