package dev.insitu.host.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * The tokens that HTTP clients may present. Each is written either as it is or as its digest, which
 * lets a machine check a token that it could not use.
 *
 * <p>Whoever has a node learns the tokens that it is sent. So each site has tokens of its own,
 * which no other node takes.
 */
public final class Tokens implements Authenticator {
  private static final String DIGEST_MARK = "sha256:";
  private static final Pattern DIGEST = Pattern.compile(DIGEST_MARK + "[0-9a-f]{64}");

  /** Stands for the site of a token that is good at every node. */
  public static final String EVERYWHERE = "";

  private static final int ID_DIGITS = 12;

  /** One token of the deployment file. */
  public record Grant(String site, Right right, String written, byte[] digest) {
    Grant(String site, Right right, String written) {
      this(
          site,
          right,
          written,
          DIGEST.matcher(written).matches()
              ? HexFormat.of().parseHex(written.substring(DIGEST_MARK.length()))
              : sha256(written));
    }

    /** No named user has a colon. */
    public String user() {
      return "deployment:" + (site.equals(EVERYWHERE) ? "" : site + ":") + right.word();
    }
  }

  private final List<Grant> grants;

  /** Those that this node takes. A deployment has hundreds of others. */
  private final List<Grant> taken;

  /** The site of the node that checks them. */
  private final String ownSite;

  private Tokens(List<Grant> grants, String ownSite) {
    this.ownSite = ownSite;
    this.grants = List.copyOf(grants);
    this.taken = grants.stream().filter(grant -> takesThoseOf(grant.site())).toList();
  }

  /** One token, which may do everything. */
  public static Tokens of(String main) {
    return new Tokens(List.of(new Grant(EVERYWHERE, Right.ADMINISTER, main)), EVERYWHERE);
  }

  static Tokens read(Setting main, Optional<Setting> others, Map<String, Setting> bySite) {
    Tokens tokens = of(checked(main));
    if (others.isPresent()) {
      tokens = tokens.withListed(EVERYWHERE, others.get());
    }
    for (Map.Entry<String, Setting> site : bySite.entrySet()) {
      tokens = tokens.withListed(site.getKey(), site.getValue());
    }
    return tokens;
  }

  private Tokens withListed(String site, Setting lists) {
    Tokens tokens = this;
    lists.allow(Right.words());
    for (Right right : Right.values()) {
      for (Setting token : lists.find(right.word()).map(Setting::items).orElse(List.of())) {
        tokens = tokens.with(site, right, checked(token));
      }
    }
    return tokens;
  }

  private static String checked(Setting token) {
    if (token.text().startsWith(DIGEST_MARK) && !DIGEST.matcher(token.text()).matches()) {
      throw token.mistake("this is not a digest", "write the 64 digits that sha256sum prints");
    }
    return token.text();
  }

  /** How to write a token without giving it away. */
  static String digestOf(String token) {
    return DIGEST_MARK + hexDigestOf(token);
  }

  public static String hexDigestOf(String token) {
    return HexFormat.of().formatHex(sha256(token));
  }

  /** What names a token in lists and in the audit trail. */
  public static String idOf(String hexDigest) {
    return hexDigest.substring(0, ID_DIGITS);
  }

  public Tokens with(Right right, String written) {
    return with(EVERYWHERE, right, written);
  }

  Tokens with(String site, Right right, String written) {
    List<Grant> more = new ArrayList<>(grants);
    more.add(new Grant(site, right, written));
    return new Tokens(more, ownSite);
  }

  /** These, less the tokens of all other sites. */
  Tokens keeping(Predicate<String> sites) {
    return new Tokens(
        grants.stream()
            .filter(it -> it.site().equals(EVERYWHERE) || sites.test(it.site()))
            .toList(),
        ownSite);
  }

  /** These, as a member of this site checks them. */
  Tokens at(String site) {
    return new Tokens(grants, site);
  }

  /** Whether this node takes the tokens that are for this site. */
  public boolean takesThoseOf(String site) {
    return site.equals(EVERYWHERE) || site.equals(ownSite);
  }

  /** Those of every site too. */
  public List<Grant> all() {
    return grants;
  }

  /** The first token that may do everything, as it is written. */
  public String main() {
    return grants.get(0).written();
  }

  List<Grant> others() {
    return grants.subList(1, grants.size());
  }

  /** Every token, as it is written. */
  public List<String> written() {
    return grants.stream().map(Grant::written).toList();
  }

  /** Compares digests, so that the time taken gives away neither a token nor its length. */
  @Override
  public Optional<Caller> identify(String offered) {
    byte[] digest = sha256(offered);
    Set<Right> rights = EnumSet.noneOf(Right.class);
    String user = "";
    for (Grant grant : taken) {
      if (MessageDigest.isEqual(digest, grant.digest())
          && rights.addAll(grant.right().withImplied())) {
        user = grant.user();
      }
    }
    return rights.isEmpty()
        ? Optional.empty()
        : Optional.of(new Caller(user, idOf(HexFormat.of().formatHex(digest)), rights));
  }

  private static byte[] sha256(String token) {
    return Digests.sha256(token.getBytes(UTF_8));
  }
}
