package dev.insitu.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;

/**
 * Takes tokens, phone numbers and e-mail addresses out of a log. Our own messages hold none, but an
 * exception or a library may quote anything, so it works on the stream that they all end up in.
 */
public final class Redactor extends OutputStream {
  private static final String HIDDEN = "***";
  private static final int MAX_LINE_BYTES = 64 << 10;

  /** A presented token, one that we made, or data printed in hexadecimal. */
  private static final Pattern TOKEN = Pattern.compile("(?i)(?<=bearer )\\S+|[0-9a-f]{32,}");

  /** An e-mail address up to its domain. */
  private static final Pattern MAILBOX =
      Pattern.compile("(?U)[\\w.+'-]{1,64}+(?=(@|%40)[\\w.-]{1,253}\\.\\p{L}{2})");

  /** All but the last two digits of an international number, or of any long one. */
  private static final Pattern NUMBER =
      Pattern.compile("\\+[0-9][0-9 ()-]{3,20}(?=[0-9]{2})|[0-9]{6,}(?=[0-9]{2})");

  /** Our own messages name places in a log, which can be as long as a phone number. */
  private static final Pattern PLACE_OR_NUMBER =
      Pattern.compile("\\b((?:offset|entry|after event) [0-9]+(?: to [0-9]+)?)|" + NUMBER);

  /** The secrets that this process has learned since its start. */
  private static final Set<String> LEARNED = ConcurrentHashMap.newKeySet();

  private final PrintStream target;
  private final List<String> secrets;
  private final ByteArrayOutputStream line = new ByteArrayOutputStream();

  private Redactor(PrintStream target, List<String> secrets) {
    this.target = target;
    this.secrets = secrets;
  }

  /** A stream that passes whole lines on, without these secrets or anything that looks like one. */
  public static PrintStream around(PrintStream target, List<String> secrets) {
    return new PrintStream(new Redactor(target, secrets), false, UTF_8);
  }

  /** Hides one more secret from now on. */
  public static void hide(String secret) {
    LEARNED.add(secret);
  }

  /** The end of an overlong line is dropped, as a secret might straddle a cut. */
  @Override
  public void write(int next) {
    if (next == '\n') {
      target.println(redact(line.toString(UTF_8)));
      line.reset();
    } else if (line.size() < MAX_LINE_BYTES) {
      line.write(next);
    }
  }

  private String redact(String text) {
    String rest = text;
    for (String secret : secrets) {
      rest = rest.replace(secret, HIDDEN);
    }
    for (String secret : LEARNED) {
      rest = rest.replace(secret, HIDDEN);
    }
    rest = MAILBOX.matcher(TOKEN.matcher(rest).replaceAll(HIDDEN)).replaceAll(HIDDEN);
    return PLACE_OR_NUMBER
        .matcher(rest)
        .replaceAll(found -> found.group(1) == null ? HIDDEN : "$1");
  }
}
