package dev.insitu.site.log;

import dev.insitu.ingest.RowMarks;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.codec.ByteReader;
import dev.insitu.protocol.codec.ByteWriter;
import dev.insitu.protocol.codec.Plain;
import dev.insitu.protocol.codec.Protos;
import dev.insitu.protocol.codec.UnknownFormatException;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Statement;
import dev.insitu.protocol.proto.ListAnchors;
import dev.insitu.protocol.proto.SiteEntryBody;
import dev.insitu.site.admission.Charge;
import dev.insitu.site.admission.Load;
import dev.insitu.site.archive.ArchiveSample;
import dev.insitu.site.store.LastBatches;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The encoding of the site's log. It never leaves the site, so it is made for speed. */
public final class EntryCodec {
  private static final int SAVE = 0;
  private static final int CLOSE = 1;
  private static final int REPORT = 2;
  private static final int ADOPT = 3;
  private static final int SEAL = 4;
  private static final int CHECKPOINT = 5;
  private static final int ACCEPT_LOSS = 6;
  private static final int CONFIRM = 7;
  private static final int RESUME = 8;

  // Since level 9.

  /**
   * Comes before an entry whose form a later level has changed, so that older builds stop at it.
   */
  private static final int AT_LEVEL = 9;

  private static final int ENVELOPE = 10;

  /** Comes before a checkpoint of a site that has lists. */
  private static final int LIST_ANCHORS = 12;

  // Since level 12.

  /** Comes before a checkpoint of a site that has archives. */
  private static final int ARCHIVE_SAMPLES = 13;

  // Since level 13.

  /** Comes before a checkpoint. */
  private static final int LAST_BATCHES = 14;

  // Since 0.9.0, at any level.

  private static final int PART = 20;

  // The kinds of offer. The last is there since level 15.
  private static final int ANSWERED = 0;
  private static final int FRESH = 1;
  private static final int SIFTED = 2;

  private EntryCodec() {}

  public static byte[] encode(Entry entry) {
    ByteWriter out = new ByteWriter(entry instanceof Entry.Save save ? expectedBytes(save) : 64);
    if (entry instanceof Entry.Save save) {
      begin(out, SAVE, save.epoch());
      out.writeSignedLong(save.stampMs());
      out.writeList(save.offers(), item -> writeOffer(out, item));
      out.writeVarLong(save.proposer());
      out.writeList(save.charges(), item -> writeCharge(out, item));
    } else if (entry instanceof Entry.AcceptLoss accept) {
      begin(out, ACCEPT_LOSS, accept.incarnationSinceMs());
    } else if (entry instanceof Entry.Close close) {
      begin(out, CLOSE, close.step());
      out.writeSignedLong(close.beat());
      out.writeVarLong(close.leapMs());
    } else if (entry instanceof Entry.Report report) {
      begin(out, REPORT, report.step());
      out.writeBoolean(report.complete());
      out.writeBoolean(report.answers());
      writeNotes(out, report.notes());
      out.writeList(report.carried(), item -> Plain.writeStatement(out, item));
      out.writeBoolean(report.carriedAll());
    } else if (entry instanceof Entry.Adopt adopt) {
      needs(out, adopt.catalog().level());
      begin(out, ADOPT, adopt.step());
      Plain.writeCatalog(out, adopt.catalog());
    } else if (entry instanceof Entry.Confirm confirm) {
      begin(out, CONFIRM, confirm.step());
      out.writeSignedLong(confirm.atMs());
    } else if (entry instanceof Entry.Resume resume) {
      begin(out, RESUME, resume.step());
      writeDoubt(out, resume.doubt());
    } else if (entry instanceof Entry.OfList ofList) {
      writeEnvelope(out, SiteEntryBody.newBuilder().setListUpdate(ofList.update()));
    } else if (entry instanceof Entry.Part part) {
      begin(out, PART, part.checksum());
      out.writeVarLong(part.from());
      out.writeBoolean(part.isLast());
      out.writeBytes(part.bytes());
    } else if (entry instanceof Entry.Seal seal) {
      begin(out, SEAL, seal.step());
    } else if (entry instanceof Entry.Checkpoint checkpoint) {
      needs(out, checkpoint.catalog().level());
      if (!checkpoint.lists().equals(ListAnchors.getDefaultInstance())) {
        begin(out, LIST_ANCHORS, 0);
        out.writeBytes(checkpoint.lists().toByteArray());
      }
      if (!checkpoint.archived().isEmpty()) {
        begin(out, ARCHIVE_SAMPLES, 0);
        out.writeList(checkpoint.archived(), item -> writeSample(out, item));
      }
      checkpoint.lastBatches().ifPresent(byStream -> writeLastBatches(out, byStream));
      begin(out, CHECKPOINT, checkpoint.step());
      out.writeSignedLong(checkpoint.incarnation().sinceMs());
      out.writeSignedLong(checkpoint.incarnation().lostFromMs());
      writeDoubt(out, checkpoint.doubt());
      out.writeVarLong(checkpoint.nextSeq());
      out.writeVarLong(checkpoint.seqOffset());
      out.writeSignedLong(checkpoint.savedAtMs());
      out.writeSignedLong(checkpoint.closedBeat());
      out.writeVarLong(checkpoint.nextReport());
      Plain.writeCatalog(out, checkpoint.catalog());
      out.writeSignedLong(checkpoint.confirmedMs());
      out.writeList(checkpoint.allowances(), item -> Plain.writeStatement(out, item));
      checkpoint
          .bookmarks()
          .forEach(
              (name, position) -> {
                out.writeString(name);
                out.writeVarLong(position);
              });
    }
    return out.toByteArray();
  }

  public static Entry decode(byte[] bytes) {
    return read(
        new ByteReader(bytes), ListAnchors.getDefaultInstance(), List.of(), Optional.empty());
  }

  private static Entry read(
      ByteReader in,
      ListAnchors anchors,
      List<ArchiveSample> archived,
      Optional<Map<String, LastBatches.Last>> lastBatches) {
    int type = (int) in.readVarLong();
    long step = in.readSignedLong();
    return switch (type) {
      case SAVE ->
          new Entry.Save(
              in.readSignedLong(),
              step,
              in.readList(() -> readOffer(in)),
              (int) in.readVarLong(),
              in.readList(() -> readCharge(in)));
      case ACCEPT_LOSS -> new Entry.AcceptLoss(step);
      case CLOSE -> new Entry.Close(step, in.readSignedLong(), in.readVarLong());
      case REPORT ->
          new Entry.Report(
              step,
              in.readBoolean(),
              in.readBoolean(),
              readNotes(in),
              in.readList(() -> Plain.readStatement(in)),
              in.readBoolean());
      case ADOPT -> new Entry.Adopt(step, Plain.readCatalog(in));
      case CONFIRM -> new Entry.Confirm(step, in.readSignedLong());
      case RESUME -> new Entry.Resume(step, readDoubt(in));
      case AT_LEVEL -> {
        FeatureLevel.of(step);
        yield read(in, anchors, archived, lastBatches);
      }
      case LIST_ANCHORS ->
          read(in, Protos.parse(ListAnchors.parser(), in.readBytes()), archived, lastBatches);
      case ARCHIVE_SAMPLES -> read(in, anchors, in.readList(() -> readSample(in)), lastBatches);
      case LAST_BATCHES -> read(in, anchors, archived, Optional.of(readLastBatches(in)));
      case ENVELOPE -> readEnvelope(in);
      case PART -> new Entry.Part(step, (int) in.readVarLong(), in.readBoolean(), in.readBytes());
      case SEAL -> new Entry.Seal(step);
      case CHECKPOINT ->
          new Entry.Checkpoint(
              step,
              new Message.Incarnation(in.readSignedLong(), in.readSignedLong()),
              readDoubt(in),
              in.readVarLong(),
              in.readVarLong(),
              in.readSignedLong(),
              in.readSignedLong(),
              in.readVarLong(),
              Plain.readCatalog(in),
              in.readSignedLong(),
              in.readList(() -> Plain.readStatement(in)),
              readBookmarks(in),
              anchors,
              archived,
              lastBatches);
      default -> throw new UnknownFormatException("entries of kind " + type + " in a site's log");
    };
  }

  private static void writeEnvelope(ByteWriter out, SiteEntryBody.Builder body) {
    begin(out, ENVELOPE, 0);
    out.writeBytes(body.build().toByteArray());
  }

  private static Entry readEnvelope(ByteReader in) {
    SiteEntryBody body = Protos.parse(SiteEntryBody.parser(), in.readBytes());
    return switch (body.getKindCase()) {
      case LIST_UPDATE -> new Entry.OfList(body.getListUpdate());
      case KIND_NOT_SET ->
          throw new UnknownFormatException(
              "the entry " + body.getUnknownFields().asMap().keySet() + " in a site's log");
    };
  }

  private static void needs(ByteWriter out, FeatureLevel level) {
    if (level != FeatureLevel.V8) {
      begin(out, AT_LEVEL, level.number());
    }
  }

  /** They take up the rest of the entry. */
  private static Map<String, Long> readBookmarks(ByteReader in) {
    Map<String, Long> bookmarks = new TreeMap<>();
    while (in.hasMore()) {
      bookmarks.put(in.readString(), in.readVarLong());
    }
    return bookmarks;
  }

  private static void begin(ByteWriter out, int type, long step) {
    out.writeVarLong(type);
    out.writeSignedLong(step);
  }

  private static int expectedBytes(Entry.Save save) {
    int bytes = 32;
    for (Entry.Offer offer : save.offers()) {
      bytes += 32 + (offer instanceof Entry.Fresh fresh ? fresh.batch().length : 0);
    }
    return bytes;
  }

  private static void writeSample(ByteWriter out, ArchiveSample sample) {
    out.writeSignedLong(sample.archive());
    out.writeVarLong(sample.seq());
    out.writeSignedLong(sample.savedAtMs());
  }

  private static ArchiveSample readSample(ByteReader in) {
    return new ArchiveSample(in.readSignedLong(), in.readVarLong(), in.readSignedLong());
  }

  private static void writeLastBatches(ByteWriter out, Map<String, LastBatches.Last> byStream) {
    begin(out, LAST_BATCHES, 0);
    out.writeVarLong(byStream.size());
    byStream.forEach(
        (stream, last) -> {
          out.writeString(stream);
          out.writeSignedLong(last.agedFromMs());
          out.writeSignedLong(last.datedBeforeMs());
        });
  }

  private static Map<String, LastBatches.Last> readLastBatches(ByteReader in) {
    Map<String, LastBatches.Last> byStream = new TreeMap<>();
    for (int left = in.readCount(); left > 0; left--) {
      byStream.put(in.readString(), new LastBatches.Last(in.readSignedLong(), in.readSignedLong()));
    }
    return byStream;
  }

  private static void writeDoubt(ByteWriter out, RollbackCheck.Doubt doubt) {
    out.writeSignedLong(doubt.lastBeat());
    out.writeBoolean(doubt.failed());
  }

  private static RollbackCheck.Doubt readDoubt(ByteReader in) {
    return new RollbackCheck.Doubt(in.readSignedLong(), in.readBoolean());
  }

  private static void writeOffer(ByteWriter out, Entry.Offer offer) {
    if (offer instanceof Entry.Fresh fresh) {
      Entry.Sifting sifting = fresh.sifting();
      out.writeByte(sifting == null ? FRESH : SIFTED);
      out.writeBytes(fresh.batch());
      if (sifting != null) {
        out.writeVarLong(sifting.checkedSeq());
        out.writeVarLong(sifting.catalogVersion());
        sifting.marks().write(out);
        BatchCodec.writeSkipped(out, sifting.skipped());
      }
    } else {
      out.writeByte(ANSWERED);
      BatchCodec.writeReceipt(out, ((Entry.Answered) offer).receipt());
    }
  }

  private static Entry.Offer readOffer(ByteReader in) {
    int kind = in.readByte();
    return switch (kind) {
      case ANSWERED -> new Entry.Answered(BatchCodec.readReceipt(in));
      case FRESH -> new Entry.Fresh(in.readBytes(), null);
      case SIFTED ->
          new Entry.Fresh(
              in.readBytes(),
              new Entry.Sifting(
                  in.readVarLong(),
                  in.readVarLong(),
                  RowMarks.read(in),
                  BatchCodec.readSkipped(in)));
      default -> throw new UnknownFormatException("batches of kind " + kind + " in a site's log");
    };
  }

  private static void writeCharge(ByteWriter out, Charge charge) {
    out.writeSignedLong(charge.source());
    out.writeVarLong(charge.load().filterUnits());
    out.writeVarLong(charge.load().pushes());
  }

  private static Charge readCharge(ByteReader in) {
    return new Charge(in.readSignedLong(), new Load(in.readVarLong(), in.readVarLong()));
  }

  private static void writeNotes(ByteWriter out, List<Note> notes) {
    out.writeVarLong(notes.size());
    for (int i = 0; i < notes.size(); i++) {
      writeNote(out, notes.get(i), statementBefore(notes, i));
    }
  }

  private static List<Note> readNotes(ByteReader in) {
    List<Note> notes = new ArrayList<>();
    for (int count = in.readCount(); notes.size() < count; ) {
      notes.add(readNote(in, statementBefore(notes, notes.size())));
    }
    return notes;
  }

  private static @Nullable Statement statementBefore(List<Note> notes, int position) {
    return position > 0 && notes.get(position - 1) instanceof Note.Said said
        ? said.statement()
        : null;
  }

  private static void writeNote(ByteWriter out, Note note, @Nullable Statement before) {
    if (note instanceof Note.Pushed pushed) {
      out.writeVarLong(2L * pushed.lane() + (pushed.exhibit() ? 2 : 1));
      out.writeVarLong(pushed.seq());
      Plain.writeProjection(out, pushed.columns());
      Plain.writeReplaced(out, pushed.replaces());
      out.writeSignedLong(pushed.cause());
    } else {
      out.writeVarLong(0);
      Plain.writeStatement(out, ((Note.Said) note).statement(), before);
    }
  }

  private static Note readNote(ByteReader in, @Nullable Statement before) {
    int tag = (int) in.readVarLong();
    return tag == 0
        ? new Note.Said(Plain.readStatement(in, before))
        : new Note.Pushed(
            (tag - 1) / 2,
            in.readVarLong(),
            tag % 2 == 0,
            Plain.readProjection(in),
            Plain.readReplaced(in),
            (int) in.readSignedLong());
  }
}
