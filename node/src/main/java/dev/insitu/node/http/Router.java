package dev.insitu.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Finds a request's route and checks its token, before any of its body is kept. */
final class Router {
  private static final String SCHEME = "Bearer ";

  record Match(Route route, List<String> arguments, Map<String, List<String>> query) {}

  private final List<Route> routes;
  private final byte[] tokenDigest;

  Router(List<Route> routes, String token) {
    this.routes = routes;
    this.tokenDigest = Digests.sha256(token.getBytes(UTF_8));
  }

  /** The request's route, or else a {@link Problem}. */
  Match route(HttpRequest head) {
    List<String> segments;
    Map<String, List<String>> query;
    try {
      // A plus is never a space here: keys are often phone numbers, and users type them as they
      // are.
      QueryStringDecoder uri = new QueryStringDecoder(head.uri().replace("+", "%2B"));
      segments =
          Arrays.stream(uri.rawPath().split("/", -1))
              .map(QueryStringDecoder::decodeComponent)
              .toList();
      query = uri.parameters();
    } catch (IllegalArgumentException malformed) {
      throw Problem.badRequest("the address has a % that two hexadecimal digits don't follow");
    }
    List<String> otherMethods = new ArrayList<>();
    for (Route route : routes) {
      Optional<List<String>> arguments = route.match(segments);
      if (arguments.isPresent() && route.method().equals(head.method().name())) {
        if (route.access() == Route.Access.TOKEN) {
          checkToken(head);
        }
        return new Match(route, arguments.get(), query);
      }
      arguments.ifPresent(unused -> otherMethods.add(route.method()));
    }
    checkToken(head);
    if (otherMethods.isEmpty()) {
      throw Problem.notFound(
          "this node has no such path; sites take events, and coordinators serve alerts and rules");
    }
    String allowed = String.join(", ", otherMethods);
    throw new Problem(405, "this path takes " + allowed).withHeader("Allow", allowed);
  }

  /** Compares digests, so that the time taken gives away neither the token nor its length. */
  private void checkToken(HttpRequest head) {
    String header = head.headers().get("Authorization", "");
    boolean bearer = header.regionMatches(true, 0, SCHEME, 0, SCHEME.length());
    String offered = bearer ? header.substring(SCHEME.length()).strip() : "";
    if (!bearer || !MessageDigest.isEqual(Digests.sha256(offered.getBytes(UTF_8)), tokenDigest)) {
      throw new Problem(401, "send the cluster's token as 'Authorization: Bearer TOKEN'")
          .withHeader("WWW-Authenticate", "Bearer");
    }
  }
}
