package dev.tern.universal;

import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import java.util.List;
import java.util.Locale;

/**
 * Rules versions for tests only, by which a controller stands in for a later release. Each adds one
 * rule to every switch. The system property {@value #PROPERTY} chooses one.
 */
public enum TestRules {
  /** The release's own rules. */
  NONE(0),
  /** Drops guests' IPv4 and ARP, and leaves the agents' probes alone. */
  BROKEN(1000),
  /** Changes nothing for any packet. */
  HARMLESS(1001);

  public static final String PROPERTY = "tern.test.rules";

  public static final TestRules CHOSEN =
      valueOf(System.getProperty(PROPERTY, "none").toUpperCase(Locale.ROOT));

  private static final int PRIORITY = 0xfffe;

  /** It is added to the release's rules version. */
  public final int lead;

  TestRules(int lead) {
    this.lead = lead;
  }

  /** For a controller that is to have these rules. */
  public List<String> jvmOptions() {
    return this == NONE ? List.of() : List.of("-D" + PROPERTY + "=" + this);
  }

  public List<UniversalRule.Shared> rules() {
    Match never = Match.ANY.with(MatchField.METADATA, -1);
    return switch (this) {
      case NONE -> List.of();
      case BROKEN -> dropping(Match.ANY);
      case HARMLESS -> dropping(never);
    };
  }

  private static List<UniversalRule.Shared> dropping(Match match) {
    Rule rule = Rule.of(InterfaceMap.ADMIT, PRIORITY, match);
    return List.of(UniversalRule.shared(UniversalRule.SYSTEM_TENANT, rule));
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
