package dev.insitu.host.config;

import java.util.List;

/** The three addresses of a node: for clients, for links, and for its group's replicated log. */
public record Endpoints(Address http, Address link, Address replication) {

  /** Three ports in a row on one host. */
  public static Endpoints startingAt(String host, int port) {
    return new Endpoints(
        new Address(host, port), new Address(host, port + 1), new Address(host, port + 2));
  }

  /** The same ports on another host. */
  public Endpoints on(String host) {
    return new Endpoints(
        new Address(host, http.port()),
        new Address(host, link.port()),
        new Address(host, replication.port()));
  }

  List<Address> all() {
    return List.of(http, link, replication);
  }

  /** These addresses, except for those that the setting gives. */
  Endpoints overriddenBy(Setting setting) {
    setting.allow("http", "link", "replication");
    return new Endpoints(
        setting.find("http").map(Setting::address).orElse(http),
        setting.find("link").map(Setting::address).orElse(link),
        setting.find("replication").map(Setting::address).orElse(replication));
  }
}
