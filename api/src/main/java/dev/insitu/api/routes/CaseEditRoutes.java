package dev.insitu.api.routes;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.insitu.api.http.Problem;
import dev.insitu.api.http.Reply;
import dev.insitu.api.http.Request;
import dev.insitu.api.http.Route;
import dev.insitu.protocol.proto.CaseEdit;
import dev.insitu.protocol.proto.CaseStatus;
import dev.insitu.protocol.proto.EditCase;
import dev.insitu.protocol.proto.OpenCase;
import dev.insitu.rules.KeyedHash;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Opens and changes cases. */
final class CaseEditRoutes {
  private static final int MOST_COMMENT_CHARACTERS = 4000;
  private static final int MOST_NAME_CHARACTERS = 200;
  private static final int MOST_KEY_CHARACTERS = 4000;
  private static final Pattern TAG =
      Pattern.compile(
          "\"([0-9]{1,9})(?:\\.([0-9]{1,18}))?(?:\\.([0-9]{1,18}))?(?:@([0-9]{1,18}))?\"");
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
    ChangeRequest asked = ChangeRequest.of(request);
    CaseEdit.Builder edit = editBy(asked).setStatus(CaseStatus.CASE_OPEN);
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
        .open(OpenCase.newBuilder().setKey(key).setEdit(edit).build(), asked)
        .thenApply(one -> CaseRoutes.reply(one, coordinator.featureLevel()));
  }

  private CompletableFuture<Reply> edit(Request request) {
    ChangeRequest asked = ChangeRequest.of(request);
    CaseEdit.Builder edit = editBy(asked);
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
    tag.filter(it -> !it.equals("*")).ifPresent(it -> expect(command, it));
    return coordinator
        .cases()
        .edit(command.setOverrules(tag.isPresent()).build(), asked)
        .thenApply(one -> CaseRoutes.reply(one, coordinator.featureLevel()));
  }

  /** A tag that was given at an earlier feature level lacks the last parts. */
  private static void expect(EditCase.Builder command, String tag) {
    Matcher version = TAG.matcher(tag);
    if (!version.matches()) {
      throw Problem.badRequest("If-Match takes * or the case's ETag, with its quotes");
    }
    command.setExpectedVersion(Integer.parseInt(version.group(1)));
    if (version.group(2) != null) {
      command.setExpectedAlerts(Long.parseLong(version.group(2)));
    }
    if (version.group(3) != null) {
      command.setExpectedRevisions(Long.parseLong(version.group(3)));
    }
    if (version.group(4) != null) {
      command.setExpectedEditedMs(Long.parseLong(version.group(4)));
    }
  }

  private CompletableFuture<Reply> putOnList(Request request) {
    ChangeRequest asked = ChangeRequest.of(request);
    EditCase note =
        EditCase.newBuilder()
            .setId(CaseRoutes.idOf(request))
            .setEdit(editBy(asked).setList(request.arguments().get(1)))
            .build();
    return coordinator
        .cases()
        .putOnList(note, asked)
        .thenApply(one -> CaseRoutes.reply(one, coordinator.featureLevel()));
  }

  private static CaseEdit.Builder editBy(ChangeRequest asked) {
    String author = asked.by().user();
    return CaseEdit.newBuilder()
        .setAuthor(author)
        .setCall(KeyedHash.shared(author + "\n" + asked.key()));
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
