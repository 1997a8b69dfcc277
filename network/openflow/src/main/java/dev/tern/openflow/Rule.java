package dev.tern.openflow;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.Optional;

/**
 * One flow table entry. Equal rules have equal bytes ({@link #encode}) and equal text.
 *
 * @param cookie kept by the switch beside the rule; it is part of neither the key nor the text
 */
public record Rule(int table, int priority, Match match, List<Action> actions, long cookie) {
  /** What identifies a rule in a switch: adding another rule with this key replaces it. */
  public record Key(int table, int priority, Match match) {
    /** The spelling of a {@code del} entry in a switch's log. */
    @Override
    public String toString() {
      return RuleText.key(new StringBuilder(96), table, priority, match).toString();
    }
  }

  public Rule {
    checkTable(table);
    if (priority >>> 16 != 0) {
      throw new IllegalArgumentException("no such priority: " + priority);
    }
    actions = List.copyOf(actions);
    for (int i = 0; i < actions.size(); i++) {
      if (actions.get(i) instanceof Action.GotoTable(int next)
          && (next <= table || i != actions.size() - 1)) {
        throw new IllegalArgumentException(
            "goto_table:" + next + " must come last and lead on from table " + table);
      }
    }
  }

  public Rule(int table, int priority, Match match, List<Action> actions) {
    this(table, priority, match, actions, 0);
  }

  public static Rule of(int table, int priority, Match match, Action... actions) {
    return new Rule(table, priority, match, List.of(actions));
  }

  public Rule withCookie(long cookie) {
    return new Rule(table, priority, match, actions, cookie);
  }

  /** The bytes of its first {@link Action.Note}, if it has one. */
  public Optional<ByteBuf> note() {
    return actions.stream()
        .filter(Action.Note.class::isInstance)
        .findFirst()
        .map(note -> Unpooled.wrappedBuffer(((Action.Note) note).bytes()));
  }

  public Key key() {
    return new Key(table, priority, match);
  }

  /**
   * The rule's bytes, to be made once and shared.
   *
   * @throws IllegalArgumentException if they would not fit a message
   */
  public EncodedRule encode() {
    return RuleCodec.encode(this);
  }

  /** Appends the spelling of an {@code add} entry in a switch's log. */
  public StringBuilder appendTo(StringBuilder out) {
    return RuleText.rule(out, this);
  }

  /** The rule in {@code ovs-ofctl} syntax, spelled as in a switch's log. */
  @Override
  public String toString() {
    return appendTo(new StringBuilder(192)).toString();
  }

  static void checkTable(int table) {
    if (table < 0 || table > 253) {
      throw new IllegalArgumentException("no such table: " + table);
    }
  }
}
