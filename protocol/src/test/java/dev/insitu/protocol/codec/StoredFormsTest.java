package dev.insitu.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.Value;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** The stateless encodings, which logs keep. */
class StoredFormsTest {
  @Property
  void fieldsSurvive(
      @ForAll long number, @ForAll double real, @ForAll String text, @ForAll byte[] bytes) {
    ByteWriter out = new ByteWriter(0);
    out.writeByte(0xAB);
    out.writeVarLong(number);
    out.writeSignedLong(number);
    out.writeLong(number);
    out.writeDouble(real);
    out.writeString(text);
    out.writeBoolean(true);
    out.writeBytes(bytes);
    ByteReader in = new ByteReader(out.toByteArray(), 1);
    assertThat(List.of(in.readVarLong(), in.readSignedLong(), in.readLong())).containsOnly(number);
    assertThat(in.readDouble()).isEqualTo(real);
    assertThat(in.readString()).isEqualTo(text);
    assertThat(in.readBoolean()).isTrue();
    assertThat(in.readBytes()).isEqualTo(bytes);
    assertThat(in.position()).isEqualTo(out.size());
  }

  @Property
  void statementsAndCatalogsSurvive(@ForAll long seed) {
    Samples samples = new Samples(seed);
    List<Statement> statements = Samples.many(20, samples::statement);
    Message.Catalog catalog = samples.catalog();
    ByteWriter out = new ByteWriter();
    out.writeList(statements, statement -> Plain.writeStatement(out, statement));
    Plain.writeCatalog(out, catalog);
    ByteReader in = new ByteReader(out.toByteArray());
    assertThat(in.readList(() -> Plain.readStatement(in))).isEqualTo(statements);
    assertThat(Plain.readCatalog(in)).isEqualTo(catalog);
    assertThat(in.hasMore()).isFalse();
  }

  @Property
  void commandsSurviveButNotCutShort(@ForAll long seed) {
    List<Command> commands = Samples.many(10, new Samples(seed)::command);
    byte[] entry = CommandCodec.encode(commands);
    assertThat(CommandCodec.decode(entry)).isEqualTo(commands);
    byte[] cut = Arrays.copyOf(entry, Math.floorMod(seed, entry.length));
    assertThatThrownBy(() -> CommandCodec.decode(cut)).isInstanceOf(WireException.class);
  }

  @Test
  void anEntryOfAnotherVersionIsRefused() {
    assertThatThrownBy(() -> CommandCodec.decode(new byte[] {99, 0}))
        .hasMessageContaining("version");
  }

  @Test
  void commonValuesAreShort() {
    assertThat(sizeOf(out -> out.writeValue(new Value.Text("+385900012345")))).isEqualTo(7);
    assertThat(sizeOf(out -> out.writeValue(new Value.Int(45)))).isEqualTo(2);
    assertThat(sizeOf(out -> out.writeDouble(0.0013))).isEqualTo(1);
  }

  private static int sizeOf(Consumer<ByteWriter> write) {
    ByteWriter out = new ByteWriter();
    write.accept(out);
    return out.size();
  }
}
