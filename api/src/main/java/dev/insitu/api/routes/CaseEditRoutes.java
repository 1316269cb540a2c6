package dev.insitu.api.routes;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.insitu.api.http.Problem;
import dev.insitu.api.http.Reply;
import dev.insitu.api.http.Request;
import dev.insitu.api.http.Route;
import dev.insitu.protocol.proto.Case;
import dev.insitu.protocol.proto.CaseEdit;
import dev.insitu.protocol.proto.CaseStatus;
import dev.insitu.protocol.proto.EditCase;
import dev.insitu.protocol.proto.ListEntry;
import dev.insitu.protocol.proto.OpenCase;
import dev.insitu.rules.KeyedHash;
import dev.insitu.rules.ListEntries;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Opens and changes cases. */
final class CaseEditRoutes {
  private static final int MOST_COMMENT_CHARACTERS = 4000;
  private static final int MOST_NAME_CHARACTERS = 200;
  private static final int MOST_KEY_CHARACTERS = 4000;
  private static final Pattern TAG = Pattern.compile("\"([0-9]{1,9})\"");
  private static final String OPENING = "the body is a JSON object with key, and perhaps comment";
  private static final String EDIT =
      "the body is a JSON object with any of status, assignee and comment";

  private final CoordinatorApi coordinator;

  CaseEditRoutes(CoordinatorApi coordinator) {
    this.coordinator = coordinator;
  }

  List<Route> routes() {
    return List.of(
        new Route("POST", "/v1/cases", Route.Access.CASES, this::open),
        new Route("PATCH", CaseRoutes.PATH, Route.Access.CASES, this::edit),
        new Route("PUT", CaseRoutes.PATH + "/lists/{name}", Route.Access.RULES, this::putOnList));
  }

  private CompletableFuture<Reply> open(Request request) {
    CaseEdit.Builder edit = editBy(request).setStatus(CaseStatus.CASE_OPEN);
    String key = null;
    for (Map.Entry<String, JsonNode> field : JsonBody.fieldsOf(request, OPENING)) {
      switch (field.getKey()) {
        case "key" -> key = text(field, MOST_KEY_CHARACTERS);
        case "comment" -> edit.setComment(text(field, MOST_COMMENT_CHARACTERS));
        default -> throw unknown(field, OPENING);
      }
    }
    if (key == null) {
      throw Problem.badRequest(OPENING);
    }
    return coordinator
        .cases()
        .open(OpenCase.newBuilder().setKey(key).setEdit(edit).build(), request.caller())
        .thenApply(CaseRoutes::reply);
  }

  private CompletableFuture<Reply> edit(Request request) {
    CaseEdit.Builder edit = editBy(request);
    Set<Map.Entry<String, JsonNode>> fields = JsonBody.fieldsOf(request, EDIT);
    if (fields.isEmpty()) {
      throw Problem.badRequest(EDIT);
    }
    for (Map.Entry<String, JsonNode> field : fields) {
      switch (field.getKey()) {
        case "status" -> edit.setStatus(CaseRoutes.statusOf(field.getValue().asText()));
        case "assignee" ->
            edit.setAssignee(
                field.getValue().isNull() ? "" : text(field, MOST_NAME_CHARACTERS).strip());
        case "comment" -> edit.setComment(text(field, MOST_COMMENT_CHARACTERS));
        default -> throw unknown(field, EDIT);
      }
    }
    EditCase.Builder command = EditCase.newBuilder().setId(CaseRoutes.idOf(request)).setEdit(edit);
    Optional<String> tag = request.header("If-Match");
    tag.filter(it -> !it.equals("*"))
        .map(CaseEditRoutes::versionIn)
        .ifPresent(command::setExpectedVersion);
    return coordinator
        .cases()
        .edit(command.setOverrules(tag.isPresent()).build(), request.caller())
        .thenApply(CaseRoutes::reply);
  }

  private static int versionIn(String tag) {
    Matcher version = TAG.matcher(tag);
    if (!version.matches()) {
      throw Problem.badRequest("If-Match takes * or the case's ETag, with its quotes");
    }
    return Integer.parseInt(version.group(1));
  }

  /** The list comes first, so that no case tells of an entry that was not made. */
  private CompletableFuture<Reply> putOnList(Request request) {
    long id = CaseRoutes.idOf(request);
    String list = request.arguments().get(1);
    EditCase note = EditCase.newBuilder().setId(id).setEdit(editBy(request).setList(list)).build();
    return coordinator
        .cases()
        .find(id)
        .thenCompose(
            found ->
                coordinator
                    .lists()
                    .edit(list, entryFor(found), OptionalLong.empty(), request.caller()))
        .thenCompose(listed -> coordinator.cases().edit(note, request.caller()))
        .thenApply(CaseRoutes::reply);
  }

  private static ListEntry entryFor(Case one) {
    ListEntries.refusal(one.getKey())
        .ifPresent(
            reason -> {
              throw Problem.conflict("this key can't be on a list: " + reason);
            });
    return ListEntry.newBuilder()
        .setText(one.getKey())
        .setPresent(true)
        .setReason("case " + one.getId())
        .build();
  }

  private static CaseEdit.Builder editBy(Request request) {
    String author = request.caller().user();
    String call =
        request
            .header("Idempotency-Key")
            .filter(key -> !key.isEmpty())
            .orElseGet(() -> UUID.randomUUID().toString());
    return CaseEdit.newBuilder().setAuthor(author).setCall(KeyedHash.shared(author + "\n" + call));
  }

  private static String text(Map.Entry<String, JsonNode> field, int mostCharacters) {
    String text = field.getValue().asText();
    if (!field.getValue().isTextual()
        || text.isBlank()
        || text.length() > mostCharacters
        || !UTF_8.newEncoder().canEncode(text)) {
      throw Problem.badRequest(
          field.getKey() + " is a text of 1 to " + mostCharacters + " characters");
    }
    return text;
  }

  private static Problem unknown(Map.Entry<String, JsonNode> field, String expected) {
    return Problem.badRequest("there is no field '" + field.getKey() + "'; " + expected);
  }
}
