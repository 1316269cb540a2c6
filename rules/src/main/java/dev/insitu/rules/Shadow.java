package dev.insitu.rules;

/**
 * A shadow runs beside the version in force of a rule, and its alerts go to a log of their own. To
 * the sites and the shards it is just another rule, under a name and a text that no user can write.
 */
public final class Shadow {
  private static final String NAME_SUFFIX = "~shadow";
  private static final String TEXT_PREFIX = "SHADOW ";

  private Shadow() {}

  public static Rule of(Rule rule) {
    return rule.renamed(nameOf(rule.name()), TEXT_PREFIX + rule.text());
  }

  /** The name under which the shadow of this rule runs. */
  public static String nameOf(String rule) {
    return rule + NAME_SUFFIX;
  }

  public static boolean isShadow(String name) {
    return name.endsWith(NAME_SUFFIX);
  }

  /** The name that users know, of a shadow or of any other rule. */
  public static String plainName(String name) {
    return isShadow(name) ? name.substring(0, name.length() - NAME_SUFFIX.length()) : name;
  }

  /** Likewise the text. */
  public static String plainText(String text) {
    return text.startsWith(TEXT_PREFIX) ? text.substring(TEXT_PREFIX.length()) : text;
  }
}
