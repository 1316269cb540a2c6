package dev.insitu.host.config;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * The provider of OpenID Connect whose ID tokens a coordinator takes.
 *
 * @param roles for each role, the groups whose members have it
 */
public record OpenIdSettings(
    String issuer,
    String clientId,
    String scope,
    String userClaim,
    String groupsClaim,
    Map<Right, List<String>> roles) {
  /** Keys that came in the clear could be anybody's. */
  private static final Pattern GUARDED =
      Pattern.compile(
          "https://[\\w.:\\[\\]-]+(/[!-~]*)?|http://(localhost|127\\.0\\.0\\.1)(:\\d+)?(/[!-~]*)?");

  static OpenIdSettings read(Setting setting, boolean coordinator) {
    if (!coordinator) {
      throw setting.mistake("people sign in only at coordinators", "move this to their files");
    }
    Setting issuer =
        setting
            .allow("issuer", "clientId", "scope", "userClaim", "groupsClaim", "roles")
            .get("issuer");
    if (!isGuarded(issuer.text())) {
      throw issuer.mistake("this is not the URL of an issuer", "write https://host/path");
    }
    Setting listed = setting.get("roles").allow(Right.words());
    Map<Right, List<String>> roles = new EnumMap<>(Right.class);
    for (Right role : Right.values()) {
      listed
          .find(role.word())
          .ifPresent(
              groups -> roles.put(role, groups.items().stream().map(Setting::text).toList()));
    }
    return new OpenIdSettings(
        issuer.text(),
        setting.get("clientId").text(),
        setting.find("scope").map(Setting::text).orElse("openid email profile"),
        setting.find("userClaim").map(Setting::text).orElse("email"),
        setting.find("groupsClaim").map(Setting::text).orElse("groups"),
        roles);
  }

  /** Whether a URL is of HTTPS, or of this machine. */
  public static boolean isGuarded(String url) {
    return GUARDED.matcher(url).matches();
  }
}
