package dev.insitu.api.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.insitu.host.config.Authenticator;
import dev.insitu.host.config.Caller;
import dev.insitu.host.config.Right;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** Finds a request's route and checks its token, before any of its body is kept. */
final class Router {
  private static final String SCHEME = "Bearer ";
  private static final String ROLES = "sites take events, and coordinators serve alerts and rules";

  /** What a proxy puts before the path (RFC 9112, 3.2.2). */
  private static final Pattern ORIGIN = Pattern.compile("(?i)^https?://[^/?]*");

  /** The token is empty if the route needs none. */
  record Match(
      Route route,
      List<String> arguments,
      Map<String, List<String>> query,
      String token,
      Caller caller) {}

  private final List<Route> routes;
  private final List<String[]> patterns;
  private final Authenticator tokens;

  Router(List<Route> routes, Authenticator tokens) {
    this.routes = routes;
    this.patterns = routes.stream().map(route -> route.pattern().split("/", -1)).toList();
    this.tokens = tokens;
  }

  int mostHeaderBytes() {
    return tokens.mostHeaderBytes();
  }

  List<Route> routes() {
    return routes;
  }

  /** The request's route, or else a {@link Problem}. The listener hears of it before any check. */
  Match route(HttpRequest head, String address, Consumer<Route> onFound) {
    if (head.protocolVersion().equals(HttpVersion.HTTP_1_1)
        && head.headers().getAll("Host").size() != 1) {
      throw Problem.badRequest("a request of HTTP/1.1 has one Host header");
    }
    String target =
        head.uri().startsWith("/") ? head.uri() : ORIGIN.matcher(head.uri()).replaceFirst("");
    List<String> segments;
    Map<String, List<String>> query;
    try {
      QueryStringDecoder uri =
          QueryStringDecoder.builder().semicolonIsNormalChar(true).build(escaped(target));
      segments = Arrays.asList(uri.rawPath().split("/", -1));
      segments.replaceAll(QueryStringDecoder::decodeComponent);
      query = uri.parameters();
    } catch (IllegalArgumentException malformed) {
      throw Problem.badRequest("the address has a % that two hexadecimal digits don't follow");
    }
    List<String> otherMethods = new ArrayList<>();
    for (int i = 0; i < routes.size(); i++) {
      Route route = routes.get(i);
      Optional<List<String>> arguments = Route.match(patterns.get(i), segments);
      if (arguments.isPresent() && route.method().equals(head.method().name())) {
        onFound.accept(route);
        Caller caller = admit(route, head, address);
        route.checkQuery(query);
        checkEncoding(head, route);
        String token = route.access() == Route.Access.ANYONE ? "" : tokenOf(head);
        return new Match(route, arguments.get(), query, token, caller);
      }
      arguments.ifPresent(unused -> otherMethods.add(route.method()));
    }
    callerOf(head, address);
    if (otherMethods.isEmpty()) {
      throw Problem.notFound("this node has no such path; " + ROLES);
    }
    String allowed = String.join(", ", otherMethods);
    throw new Problem(405, "here this path takes " + allowed + "; " + ROLES)
        .withHeader("Allow", allowed);
  }

  /**
   * Escapes what users type as it is, since a key that is misread would be called clear. A plus is
   * never a space, as keys are often phone numbers, and bytes beyond ASCII are UTF-8.
   */
  private static String escaped(String uri) {
    StringBuilder text = new StringBuilder(uri.length() + 8);
    boolean isAscii = true;
    for (int i = 0; i < uri.length(); i++) {
      char next = uri.charAt(i);
      isAscii &= next <= 0x7f && !(i > 0 && uri.charAt(i - 1) == '%' && next > '7');
      if (next == '+' || next > 0x7f) {
        text.append('%').append(Integer.toHexString(next));
      } else {
        text.append(next);
      }
    }
    if (isAscii) {
      return text.toString();
    }
    byte[] bytes =
        QueryStringDecoder.decodeComponent(text.toString(), ISO_8859_1).getBytes(ISO_8859_1);
    if (!ByteBufUtil.isText(Unpooled.wrappedBuffer(bytes), UTF_8)) {
      throw Problem.badRequest("the address is not UTF-8");
    }
    return text.toString();
  }

  private static void checkEncoding(HttpRequest head, Route route) {
    if (!head.headers().get("Transfer-Encoding", "chunked").equalsIgnoreCase("chunked")) {
      throw new Problem(501, "this node takes no Transfer-Encoding but chunked");
    }
    boolean takesGzip = route.access() == Route.Access.INGEST;
    if (!head.headers().get("Content-Encoding", "identity").equalsIgnoreCase("identity")
        && !(takesGzip && GzipBody.isAnnouncedBy(head))) {
      String accepted = takesGzip ? "gzip" : "identity";
      throw new Problem(415, "this call takes no Content-Encoding but " + accepted)
          .withHeader("Accept-Encoding", accepted);
    }
  }

  /** Refuses a request whose token may not call this route now. */
  Caller admit(Route route, HttpRequest head, String address) {
    return switch (route.access()) {
      case ANYONE -> Caller.NOBODY;
      case ANY_TOKEN -> {
        Caller caller = callerOf(head, address);
        yield caller.rights().equals(Set.of(Right.LOOKUP)) ? require(Right.READ, caller) : caller;
      }
      case LOOKUP -> {
        Caller caller = callerOf(head, address);
        yield caller.rights().contains(Right.READ) ? caller : require(Right.LOOKUP, caller);
      }
      default -> require(Right.valueOf(route.access().name()), callerOf(head, address));
    };
  }

  private static Caller require(Right needed, Caller caller) {
    if (!caller.rights().contains(needed)) {
      throw new Problem(
              403,
              "this call needs the role '%s', which %s lacks"
                  .formatted(needed.word(), caller.user()))
          .withHeader("WWW-Authenticate", "Bearer error=\"insufficient_scope\"");
    }
    return caller;
  }

  private static String tokenOf(HttpRequest head) {
    String header = head.headers().get("Authorization", "");
    boolean bearer = header.regionMatches(true, 0, SCHEME, 0, SCHEME.length());
    return bearer ? header.substring(SCHEME.length()).strip() : "";
  }

  private Caller callerOf(HttpRequest head, String address) {
    String token = tokenOf(head);
    Optional<Caller> caller = token.isEmpty() ? Optional.empty() : tokens.identify(token, address);
    if (caller.isEmpty()) {
      throw Problem.unauthorized(
          "send one of the cluster's tokens as 'Authorization: Bearer TOKEN'");
    }
    return caller.get();
  }
}
