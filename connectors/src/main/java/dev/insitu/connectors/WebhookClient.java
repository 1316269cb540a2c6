package dev.insitu.connectors;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.insitu.host.config.HttpEndpoint;
import dev.insitu.host.config.WebhookSettings;
import java.io.IOException;
import java.io.OutputStream;
import java.net.SocketException;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLContext;
import org.apache.hc.client5.http.HttpRequestRetryStrategy;
import org.apache.hc.client5.http.classic.methods.HttpPost;
import org.apache.hc.client5.http.config.RequestConfig;
import org.apache.hc.client5.http.impl.DefaultHttpRequestRetryStrategy;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.ManagedHttpClientConnectionFactory;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManager;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.client5.http.protocol.HttpClientContext;
import org.apache.hc.client5.http.ssl.DefaultClientTlsStrategy;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.ContentLengthStrategy;
import org.apache.hc.core5.http.ContentType;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpMessage;
import org.apache.hc.core5.http.HttpStatus;
import org.apache.hc.core5.http.NoHttpResponseException;
import org.apache.hc.core5.http.config.Http1Config;
import org.apache.hc.core5.http.io.entity.HttpEntityWrapper;
import org.apache.hc.core5.http.io.entity.StringEntity;
import org.apache.hc.core5.io.CloseMode;
import org.apache.hc.core5.io.Closer;
import org.apache.hc.core5.net.URIAuthority;
import org.apache.hc.core5.ssl.SSLContexts;
import org.apache.hc.core5.util.TimeValue;

/**
 * Posts CloudEvents to one receiver, and tells the status of each answer. Safe for concurrent use.
 */
final class WebhookClient {
  private static final ContentType CLOUD_EVENT =
      ContentType.create("application/cloudevents+json", StandardCharsets.UTF_8);

  /** By default an endless head would fill the heap. */
  private static final Http1Config HEAD_LIMITS =
      Http1Config.custom().setMaxLineLength(32 << 10).setMaxHeaderCount(200).build();

  private static final HttpRequestRetryStrategy RETRY_AFTER =
      new DefaultHttpRequestRetryStrategy(0, TimeValue.ZERO_MILLISECONDS);

  /** A receiver's slip must not hold up alerts for days. */
  static final Duration LONGEST_PAUSE = Duration.ofHours(1);

  private final WebhookSettings settings;
  private final PoolingHttpClientConnectionManager pool;
  private final CloseableHttpClient http;
  private final AtomicLong resumeNanos = new AtomicLong(System.nanoTime());
  private final AtomicLong pausesAsked = new AtomicLong();

  WebhookClient(WebhookSettings settings) {
    this.settings = settings;
    PoolingHttpClientConnectionManagerBuilder connections =
        PoolingHttpClientConnectionManagerBuilder.create()
            .useSystemProperties()
            // One more is for the records that are set aside.
            .setMaxConnPerRoute(settings.mostAtOnce() + 1)
            .setMaxConnTotal(settings.mostAtOnce() + 1)
            .setConnectionFactory(
                ManagedHttpClientConnectionFactory.builder()
                    .http1Config(HEAD_LIMITS)
                    .incomingContentLengthStrategy(WebhookClient::bodyLength)
                    .build());
    if (settings.receiver().authority().isPresent()) {
      connections.setTlsSocketStrategy(new DefaultClientTlsStrategy(trusting(settings.receiver())));
    }
    pool = connections.build();
    http =
        HttpClients.custom()
            .useSystemProperties()
            .setConnectionManager(pool)
            .setDefaultRequestConfig(RequestConfig.custom().setAuthenticationEnabled(false).build())
            .disableAutomaticRetries()
            .disableRedirectHandling()
            .disableCookieManagement()
            .disableContentCompression()
            .build();
  }

  /** For an endpoint that has an authority. */
  static SSLContext trusting(HttpEndpoint endpoint) {
    try {
      KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
      authorities.load(null, null);
      for (Certificate certificate : endpoint.trusted()) {
        authorities.setCertificateEntry("authority " + authorities.size(), certificate);
      }
      return SSLContexts.custom().loadTrustMaterial(authorities, null).build();
    } catch (IOException | GeneralSecurityException checkedWhenSet) {
      throw new IllegalArgumentException(endpoint + " has no usable authority", checkedWhenSet);
    }
  }

  void close() {
    http.close(CloseMode.GRACEFUL);
  }

  /** For how long nothing may be posted, which is zero outside a pause. */
  Duration pauseLeft() {
    return Duration.ofNanos(Math.max(0, resumeNanos.get() - System.nanoTime()));
  }

  /** How many answers have asked for a pause. */
  long pausesAsked() {
    return pausesAsked.get();
  }

  void pauseFor(Duration pause) {
    resumeNanos.accumulateAndGet(System.nanoTime() + pause.toNanos(), Math::max);
  }

  /**
   * @param onDoubt runs whenever the event has left and the receiver itself has not answered, so
   *     that it may have been taken. A second try may still get an answer.
   */
  int post(String event, Runnable onDoubt) throws IOException {
    if (!pauseLeft().isZero()) {
      throw new IOException(settings + " has asked for a pause with Retry-After");
    }
    try {
      return postOnce(event, onDoubt);
    } catch (NoHttpResponseException | SocketException closed) {
      // A receiver may close an idle connection at any time, which is no failure of its own.
      pool.closeIdle(TimeValue.ZERO_MILLISECONDS);
      return postOnce(event, onDoubt);
    }
  }

  private int postOnce(String event, Runnable onDoubt) throws IOException {
    HttpPost request = new HttpPost(settings.receiver().url());
    // The client refuses a URL that names a user.
    request.setAuthority(
        new URIAuthority(request.getAuthority().getHostName(), request.getAuthority().getPort()));
    AtomicBoolean hasLeft = new AtomicBoolean();
    request.setEntity(
        new HttpEntityWrapper(new StringEntity(event, CLOUD_EVENT)) {
          @Override
          public void writeTo(OutputStream connection) throws IOException {
            hasLeft.set(true);
            super.writeTo(connection);
          }
        });
    settings.receiver().authorization().ifPresent(it -> request.setHeader("Authorization", it));
    ClassicHttpResponse answer;
    CompletableFuture<Boolean> deadline = cancelAfter(request, Connector.TIMEOUT_MS);
    try {
      answer = http.executeOpen(null, request, null);
    } catch (IOException failure) {
      if (hasLeft.get()) {
        onDoubt.run();
      }
      throw request.isCancelled() ? new IOException(settings + " did not answer in time") : failure;
    } finally {
      deadline.complete(false);
    }
    // A body is never read, so its connection is closed. One without a body is kept.
    request.cancel();
    Closer.closeQuietly(answer);
    if (answer.getCode() == HttpStatus.SC_TOO_MANY_REQUESTS
        || answer.getCode() == HttpStatus.SC_SERVICE_UNAVAILABLE) {
      long askedMs =
          RETRY_AFTER.getRetryInterval(answer, 1, HttpClientContext.create()).toMilliseconds();
      if (askedMs > 0) {
        pauseFor(Duration.ofMillis(Math.min(askedMs, LONGEST_PAUSE.toMillis())));
        pausesAsked.incrementAndGet();
      }
    } else if (answer.getCode() == HttpStatus.SC_BAD_GATEWAY
        || answer.getCode() == HttpStatus.SC_GATEWAY_TIMEOUT) {
      // A gateway may give up on a receiver that goes on to take the event.
      onDoubt.run();
    }
    return answer.getCode();
  }

  /** The client's own strategy would throw on odd framing, before it tells the status. */
  private static long bodyLength(HttpMessage answer) {
    Header[] lengths = answer.getHeaders("Content-Length");
    boolean isEmpty =
        lengths.length == 1
            && "0".equals(lengths[0].getValue())
            && !answer.containsHeader("Transfer-Encoding");
    return isEmpty ? 0 : ContentLengthStrategy.UNDEFINED;
  }

  /** Closes the request's connection, unless the result is completed with false before that. */
  private static CompletableFuture<Boolean> cancelAfter(HttpPost request, long delayMs) {
    var isDue = new CompletableFuture<Boolean>().completeOnTimeout(true, delayMs, MILLISECONDS);
    var unused = isDue.thenApply(due -> due && request.cancel());
    return isDue;
  }
}
