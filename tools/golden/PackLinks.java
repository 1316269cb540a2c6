package dev.insitu.protocol.codec;

import com.google.protobuf.Descriptors.FieldDescriptor;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.codec.link.LinkEncoder;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.proto.CatalogExtras;
import dev.insitu.protocol.proto.MessageBody;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/**
 * Writes what this build sends, for LinkFormatsTest and EntryModelTest.
 *
 * <p>Arguments: the archive that PackEntries has made, and the folder for the two files.
 */
class PackLinks {
  public static void main(String[] arguments) throws IOException {
    ByteWriter links = new ByteWriter();
    links.writeList(
        connections(),
        messages -> {
          LinkEncoder encoder = new LinkEncoder(SiteTraffic.BEAT_MS);
          links.writeList(messages, message -> links.writeBytes(encoder.encode(message)));
        });
    write(arguments[1], "links", links);

    ByteWriter logLink = new ByteWriter();
    EntryModelTest.Pipe pipe = new EntryModelTest.Pipe();
    logLink.writeList(entries(arguments[0]), entry -> logLink.writeBytes(pipe.encode(entry)));
    write(arguments[1], "log-link", logLink);
  }

  private static List<List<Message>> connections() {
    List<List<Message>> connections = new ArrayList<>();
    for (int seed = 0; seed < 10; seed++) {
      connections.add(Samples.many(100, new Samples(seed)::message));
    }
    SiteTraffic site = new SiteTraffic();
    for (Supplier<String> keys :
        List.of(
            site.anyOf(1_000_000),
            site.manyPlans(),
            site.hexIds(),
            site.residents(500, site.manyPlans()))) {
      List<Message> reports = new ArrayList<>();
      for (int round = 0; round < 50; round++) {
        reports.addAll(
            List.of(site.claims(20, keys), site.pushes(10, keys), site.answer(5, keys.get())));
      }
      connections.add(reports);
    }
    List<Message> rare = new ArrayList<>();
    rare.add(
        Message.Catalog.NONE.with(
            CatalogExtras.newBuilder().setLevel(FeatureLevel.NEWEST.number()).build()));
    for (FieldDescriptor kind : MessageBody.getDescriptor().getOneofs().get(0).getFields()) {
      MessageBody.Builder body = MessageBody.newBuilder();
      rare.add(new Message.Envelope(body.setField(kind, body.getField(kind)).build()));
    }
    connections.add(rare);
    return connections;
  }

  /** Random entries, and the start of each test class's longest log. */
  private static List<byte[]> entries(String archivePath) throws IOException {
    List<byte[]> entries = new ArrayList<>();
    for (int seed = 0; seed < 300; seed++) {
      entries.add(CommandCodec.encode(Samples.many(seed % 5, new Samples(seed)::command)));
    }
    try (ZipFile archive = new ZipFile(archivePath)) {
      for (ZipEntry file : archive.stream().filter(it -> it.getName().endsWith(".1")).toList()) {
        ByteReader log = new ByteReader(archive.getInputStream(file).readAllBytes());
        log.readList(log::readBytes).stream()
            .filter(entry -> entry.length < 2_000)
            .limit(60)
            .forEach(entries::add);
      }
    }
    return entries;
  }

  private static void write(String folder, String name, ByteWriter content) throws IOException {
    Path file = Path.of(folder, name + "-" + LinkEncoder.VERSION + ".bin");
    Files.write(file, content.toByteArray(), StandardOpenOption.CREATE_NEW);
    System.out.println(file);
  }
}
