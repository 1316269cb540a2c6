package dev.insitu.alertlog.change;

import static dev.insitu.alertlog.store.KeyValueStore.Table.STATE;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.insitu.alertlog.store.ChangeGuard;
import dev.insitu.alertlog.store.CommandRouter;
import dev.insitu.alertlog.store.KeyValueStore;
import dev.insitu.alertlog.store.KeyValueStore.Batch;
import dev.insitu.alertlog.store.Rows;
import dev.insitu.alertlog.store.StateHandler;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.codec.Protos;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.ChangeOutcome;
import dev.insitu.protocol.proto.ChangeReceipt;
import dev.insitu.protocol.proto.ClientChange;
import dev.insitu.protocol.proto.CommandBody;
import dev.insitu.protocol.proto.RequestStamp;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/**
 * Applies or refuses clients' changes. A try may reach the log at any time, even long after its
 * client has given up on it and made other changes. So the log keeps two kinds of row for good: a
 * receipt for each request, so that a repeat has no effect, and for each subject the instant at
 * which its last change was asked, so that an earlier request can't undo it.
 *
 * <p>Any thread may read.
 */
public final class ChangeHandler implements StateHandler {

  private final KeyValueStore store;
  private final CommandRouter router;

  public ChangeHandler(KeyValueStore store, CommandRouter router) {
    this.store = store;
    this.router = router;
  }

  /** A short name for a request or a subject. */
  public static ByteString hashOf(String text) {
    UUID hash = UUID.nameUUIDFromBytes(text.getBytes(UTF_8));
    return ByteString.copyFrom(
        Rows.of(hash.getMostSignificantBits(), hash.getLeastSignificantBits()));
  }

  @Override
  public void register(CommandRouter commands) {
    commands.on(
        CommandBody.KindCase.CLIENT_CHANGE, (batch, body) -> decide(batch, body.getClientChange()));
  }

  public Optional<ChangeReceipt> receiptOf(RequestStamp request) {
    return Optional.ofNullable(store.get(STATE, receiptKey(request, request.getContent())))
        .map(row -> Protos.parse(ChangeReceipt.parser(), row));
  }

  /** The first obstacle that a guard finds to these commands. */
  public Optional<ChangeOutcome> obstacleTo(List<Command> commands) {
    return askGuards(commands, ChangeGuard::obstacleTo).flatMap(Optional::stream).findFirst();
  }

  /** When the last change was asked that these commands could undo, or 0. */
  public long lastAskedMs(List<Command> commands, ByteString exceptRequest) {
    return askGuards(commands, ChangeGuard::subjectsOf)
        .flatMap(subjects -> subjects.yieldsTo().stream())
        .flatMap(subject -> Stream.ofNullable(store.get(STATE, subjectKey(subject))))
        .filter(row -> !ByteString.copyFrom(row).startsWith(exceptRequest))
        .mapToLong(row -> Rows.number(row, 1))
        .max()
        .orElse(0);
  }

  private void decide(Batch batch, ClientChange change) {
    RequestStamp request = change.getRequest();
    if (receiptOf(request).filter(receipt -> settles(receipt, request)).isPresent()) {
      return;
    }
    List<Command> commands = CommandCodec.decode(change.getCommands().toByteArray());
    Optional<ChangeOutcome> obstacle =
        reuseOf(request).or(() -> obstacleTo(commands)).or(() -> overtakingOf(request, commands));
    if (obstacle.isPresent()) {
      putReceipt(batch, request, ChangeReceipt.newBuilder().setOutcome(obstacle.get()));
      return;
    }
    markSubjects(batch, request, commands);
    commands.forEach(command -> router.apply(batch, command));
    change.getAuditList().forEach(record -> AuditTrail.add(batch, record));
    if (change.getPrepares()) {
      batch.delete(STATE, receiptKey(request, request.getContent()));
    } else {
      ChangeReceipt.Builder made = ChangeReceipt.newBuilder().setOutcome(ChangeOutcome.CHANGE_MADE);
      commands.forEach(
          command -> router.guardOf(command).ifPresent(it -> it.noteResult(command, made)));
      putReceipt(batch, request, made);
    }
  }

  /** A refusal holds for the tries that were already under way. A client may then ask anew. */
  private static boolean settles(ChangeReceipt receipt, RequestStamp request) {
    return receipt.getOutcome() == ChangeOutcome.CHANGE_MADE
        || (receipt.getOutcome() != ChangeOutcome.CHANGE_NO_ROOM_YET
            && receipt.getOutcome() != ChangeOutcome.CHANGE_LIST_INCOMPLETE
            && request.getEarliestMs() <= receipt.getAskedMs());
  }

  private Optional<ChangeOutcome> reuseOf(RequestStamp request) {
    boolean[] used = {false};
    store.scan(
        STATE,
        receiptKey(request, Long.MIN_VALUE),
        receiptKey(request, Long.MAX_VALUE),
        (key, row) -> {
          used[0] =
              Protos.parse(ChangeReceipt.parser(), row).getOutcome() == ChangeOutcome.CHANGE_MADE;
          return !used[0];
        });
    return used[0] ? Optional.of(ChangeOutcome.CHANGE_KEY_REUSED) : Optional.empty();
  }

  private Optional<ChangeOutcome> overtakingOf(RequestStamp request, List<Command> commands) {
    long otherMs = lastAskedMs(commands, request.getId());
    if (otherMs <= request.getYieldsAfterMs()) {
      return Optional.empty();
    }
    return Optional.of(
        otherMs > request.getLatestMs()
            ? ChangeOutcome.CHANGE_OVERTAKEN
            : ChangeOutcome.CHANGE_PERHAPS_OVERTAKEN);
  }

  private void markSubjects(Batch batch, RequestStamp request, List<Command> commands) {
    askGuards(commands, ChangeGuard::subjectsOf)
        .flatMap(subjects -> subjects.changes().stream())
        .map(ChangeHandler::subjectKey)
        .forEach(
            key -> {
              byte[] old = store.get(STATE, key);
              if (old == null || Rows.number(old, 1) <= request.getLatestMs()) {
                batch.put(
                    STATE, key, Rows.of(request.getId().toByteArray(), request.getLatestMs()));
              }
            });
  }

  private <T> Stream<T> askGuards(
      List<Command> commands, BiFunction<ChangeGuard, Command, T> question) {
    return commands.stream()
        .flatMap(
            command ->
                router.guardOf(command).stream().map(guard -> question.apply(guard, command)));
  }

  private static void putReceipt(
      Batch batch, RequestStamp request, ChangeReceipt.Builder decision) {
    ChangeReceipt receipt = decision.setAskedMs(request.getLatestMs()).build();
    batch.put(STATE, receiptKey(request, request.getContent()), receipt.toByteArray());
  }

  private static byte[] receiptKey(RequestStamp request, long content) {
    return Rows.of(
        ByteString.copyFromUtf8("change receipt/").concat(request.getId()).toByteArray(), content);
  }

  private static byte[] subjectKey(String subject) {
    return ByteString.copyFromUtf8("change subject/").concat(hashOf(subject)).toByteArray();
  }
}
