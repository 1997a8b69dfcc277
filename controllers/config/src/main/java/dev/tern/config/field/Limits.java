package dev.tern.config.field;

/**
 * The sizes past which a change is refused. Whatever stays within them compiles. Logs are replayed
 * under these numbers, so one that has been released can change only by a {@code Command}.
 */
public final class Limits {
  public static final int OPERATIONS_PER_CHANGE = 20_000;

  /** Counts also what cascades and subnet moves reach, each time that they do. */
  public static final int RESOURCES_PER_CHANGE = 200_000;

  /**
   * The saved rules and routes of the resources that a change names or deletes. From level 6 on.
   */
  public static final int ENTRIES_PER_CHANGE = 1_000_000;

  public static final int JSON_DEPTH = 16;
  public static final int NAME_LENGTH = 128;
  public static final int DESCRIPTION_LENGTH = 255;

  /** It leaves room for any hostname in a name of DNS. */
  public static final int DOMAIN_LENGTH = 189;

  public static final int LABELS = 32;
  public static final int LABELS_LENGTH = 1_024;

  /**
   * The characters of a tenant's labels and descriptions, and more for each label. From level 7 on.
   */
  public static final int NOTES_PER_TENANT = 64_000_000;

  /** The same at level 6. */
  public static final int OLDER_NOTES_PER_TENANT = 32_000_000;

  /** In UTF-8, and each with the tenant's own. Names in ASCII always fit. From level 8 on. */
  public static final int NAME_BYTES_PER_TENANT = 50_000_000;

  public static final int MORE_PER_LABEL = 64;

  public static final int GROUPS_PER_PORT = 16;
  public static final int RULES_PER_GROUP = 1_000;
  public static final int ROUTES_PER_ROUTER = 1_000;
  public static final int PAIRS_PER_PORT = 10;
  public static final int EARLIER_SOURCES = 15;

  /**
   * Of a tenant that has floods. Open vSwitch has 64 KB of actions and 4,096 look-ups for all of a
   * frame's copies. An announcement makes two for each switch, of about 90 bytes each.
   */
  public static final int SWITCHES_WITH_FLOODS = 320;

  public static final int PORTS_ON_A_SWITCH_WITH_FLOODS = 256;

  public static final int LISTENERS = 16;
  public static final int CHECK_PATH_LENGTH = 255;
  public static final int DNS_SERVERS = 5;
  public static final int HOST_ROUTES = 20;
  public static final int UPLINKS = 64;
  public static final int FURTHER_RANGES = 64;
  public static final int TENANTS_PER_EXTERNAL_NETWORK = 1_000;
  public static final int TOKENS_PER_TENANT = 32;
  public static final int NAMED_TOKENS = 1_000;

  /** A tenant with so many may by default have half of an input controller's connections. */
  public static final int SHARES = 16;

  /** These bound the {@code RuleEstimate}, from level 7 on. This is for all switches together. */
  public static final long RULES_PER_TENANT = 2_000_000_000;

  /**
   * What a switch must take in one bundle when it gets the tenant's first port. From level 9 on it
   * also bounds those and the switch's own together.
   */
  public static final long RULES_TO_JOIN_A_TENANT = 400_000;

  /** Each counted once, as the controllers hold them. */
  public static final long DISTINCT_RULES_PER_TENANT = 1_500_000;

  /** The bounds below level 7. */
  public static final long OLDER_RULES_PER_TENANT = 50_000_000;

  public static final long OLDER_DISTINCT_RULES_PER_TENANT = 250_000;

  /** Security groups' rules, counted once for each switch with a member. Controllers hold each. */
  public static final long PLACED_FILTERS_PER_TENANT = 1_000_000;

  public static final long PLACED_FILTERS_PER_CHANGE = 2_000_000;

  /**
   * Bounds the {@code RewriteEstimate}, and so the time to install a change, once a {@code
   * Command.LimitRules} has put it into effect.
   */
  public static final long RULES_PER_CHANGE = 23_000_000;

  private Limits() {}
}
