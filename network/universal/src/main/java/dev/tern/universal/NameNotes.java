package dev.tern.universal;

import dev.tern.node.Sha256;
import dev.tern.node.Wire;
import dev.tern.openflow.Action;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * How a switch's rules hold names of DNS. A name is the note of a rule that is there anyway, in
 * small letters and with no dot at its end. The rule's cookie is the tenant's key and the name's
 * hash, so the switch finds it by an index.
 */
public final class NameNotes {
  /** A port's rule here matches its {@link Question#NETWORK} and {@link Question#ADDRESS}. */
  public static final int HOSTS = 35;

  /** Here it matches its network, and the two halves of its IPv6 address. */
  public static final int ALIASES = 79;

  public static final MatchField HIGH = MatchField.XREG6;
  public static final MatchField LOW = MatchField.XREG7;

  /** One of a subnet's rules here has its domain. */
  public static final int DOMAINS = 10;

  /** The bits of a cookie that are the tenant's key. */
  public static final long TENANT = -1L << Integer.SIZE;

  private NameNotes() {}

  public static long cookie(int tenant) {
    return (long) tenant << Integer.SIZE;
  }

  public static long cookie(int tenant, String name) {
    return cookie(tenant) | Integer.toUnsignedLong(Sha256.of(name).getInt());
  }

  /** {@code confined} keeps the name to the rule's network. */
  public static Rule add(Rule rule, int tenant, String name, boolean confined) {
    List<Action> actions = new ArrayList<>(rule.actions());
    byte[] note =
        Wire.toBytes(
            out -> {
              Wire.writeString(out, name);
              if (confined) {
                out.writeBoolean(true);
              }
            });
    actions.add(Action.Note.of(note));
    return new Rule(rule.table(), rule.priority(), rule.match(), actions, cookie(tenant, name));
  }

  public static Optional<String> in(Rule rule) {
    return rule.note().map(Wire::readString);
  }

  /** Whether a guest on this network may be told the rule's name. A note is padded with zeros. */
  public static boolean isFor(Rule rule, int network) {
    boolean confined =
        rule.note()
            .map(
                note -> !Wire.readString(note).isEmpty() && note.isReadable() && note.readBoolean())
            .orElse(false);
    return !confined || rule.match().value(Question.NETWORK.field()) == network;
  }
}
