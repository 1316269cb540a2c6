package dev.insitu.server.site;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.api.routes.SiteApi;
import dev.insitu.protocol.list.Change;
import dev.insitu.protocol.proto.ListVersion;
import dev.insitu.site.list.SiteLists;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class LookupWarmupTest {
  @Test
  void itAsksForEntriesOfAnySpellingAndForOtherTextsAndDoesNothingElse() throws IOException {
    List<String> entries = List.of("+385", "a b/c?d", "é}%");
    List<String> asked = new CopyOnWriteArrayList<>();
    InvocationHandler member =
        (proxy, method, arguments) -> {
          if (method.getName().equals("monotonicMs")) {
            return 0L;
          }
          assertThat(method.getName()).isEqualTo("findEntry");
          String text = (String) arguments[1];
          asked.add(arguments[0] + ":" + text + ((boolean) arguments[2] ? "…" : ""));
          return completedFuture(
              new SiteLists.Found(
                  ListVersion.newBuilder().setNumber(1).build(),
                  Optional.of(Change.of(text, true)).filter(it -> entries.contains(text))));
        };
    Object site =
        Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {SiteApi.class}, member);

    new LookupWarmup("barred", entries).run((SiteApi) site, 2);

    assertThat(asked)
        .hasSize(200)
        .contains("barred:+385", "barred:a b/c?d", "barred:é}%", "barred:+3851", "barred:+38512…");
  }
}
