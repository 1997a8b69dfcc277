package dev.tern.universal;

import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.FlowCommand;
import dev.tern.openflow.Match;
import dev.tern.openflow.Rule;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The tables in which each port has a rule on every switch of its tenant: nearly all of a large
 * tenant's rules. The cookie of such an <em>entry</em> begins with the tenant's key, so that one
 * deletion takes them all. It ends in a hash, its <em>page</em>, so that a switch can list an even
 * share of them.
 */
public final class PortDirectory {
  public static final int PAGES = 256;

  /** The owner of a rule that is no entry. */
  public static final int NOBODY = UniversalRule.SYSTEM_TENANT;

  private static final int[] TABLES = {Question.LOCATE, NameNotes.HOSTS, NameNotes.ALIASES};

  private PortDirectory() {}

  /** A span-wide rule with its cookie, if it is an entry. {@link NameNotes} keeps to this form. */
  static Rule file(int tenant, Rule rule) {
    return tenant == NOBODY || rule.cookie() != 0 || !hasTable(rule.table())
        ? rule
        : rule.withCookie(NameNotes.cookie(tenant) | Math.floorMod(rule.match().hashCode(), PAGES));
  }

  /** The tenant whose {@link #masks} delete the rule, or {@link #NOBODY}. */
  public static int owner(EncodedRule rule) {
    return hasTable(rule.table()) ? (int) (rule.cookie() >>> Integer.SIZE) : NOBODY;
  }

  /** The last bits of any rule's cookie. */
  public static int page(EncodedRule rule) {
    return Math.floorMod(rule.cookie(), PAGES);
  }

  /** What {@link FlowCommand#DELETE_BY_COOKIE} needs to take all of a tenant's entries. */
  public static List<EncodedRule> masks(int tenant) {
    return IntStream.of(TABLES)
        .mapToObj(table -> Rule.of(table, 0, Match.ANY).withCookie(NameNotes.cookie(tenant)))
        .map(Rule::encode)
        .toList();
  }

  private static boolean hasTable(int table) {
    for (int each : TABLES) {
      if (each == table) {
        return true;
      }
    }
    return false;
  }
}
