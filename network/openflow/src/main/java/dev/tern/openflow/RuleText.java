package dev.tern.openflow;

import java.util.HexFormat;
import java.util.List;
import java.util.Locale;

/**
 * The one spelling of rules, which {@code ovs-ofctl} parses and {@code testing/simswitch/} shares.
 */
final class RuleText {
  private static final char[] HEX = "0123456789abcdef".toCharArray();
  private static final String[] CT_FLAGS = {
    "new", "est", "rel", "rpl", "inv", "trk", "snat", "dnat"
  };

  private RuleText() {}

  static StringBuilder rule(StringBuilder out, Rule rule) {
    key(out, rule.table(), rule.priority(), rule.match()).append(" actions=");
    return rule.actions().isEmpty() ? out.append("drop") : actions(out, rule.actions());
  }

  static StringBuilder key(StringBuilder out, int table, int priority, Match match) {
    return match(out.append("table=").append(table).append(",priority=").append(priority), match);
  }

  /** Puts a comma before each condition. */
  static StringBuilder match(StringBuilder out, Match match) {
    for (Match.Term term : match.terms) {
      out.append(',').append(term.field().text).append('=');
      value(out, term);
    }
    return out;
  }

  private static StringBuilder actions(StringBuilder out, List<Action> actions) {
    for (int i = 0; i < actions.size(); i++) {
      action(i == 0 ? out : out.append(','), actions.get(i));
    }
    return out;
  }

  private static StringBuilder action(StringBuilder out, Action action) {
    return switch (action) {
      case Action.SetField(Match.Term term) ->
          name(value(out.append("set_field:"), term).append("->"), term.field());
      case Action.Output(int port) ->
          port < 0 ? out.append("in_port") : out.append("output:").append(port);
      case Action.GotoTable(int table) -> out.append("goto_table:").append(table);
      case Action.Resubmit(int table) -> out.append("resubmit(,").append(table).append(')');
      case Action.Move(Slice from, Slice to) ->
          slice(slice(out.append("move:"), from).append("->"), to);
      case Action.Conjunction(int id, int clause, int clauses) -> {
        out.append("conjunction(").append(Integer.toUnsignedLong(id)).append(',');
        yield out.append(clause).append('/').append(clauses).append(')');
      }
      case Action.Ct ct -> ct(out, ct);
      case Action.OutputField(Slice port) -> slice(out.append("output:"), port);
      case Action.Push(Slice from) -> slice(out.append("push:"), from);
      case Action.Pop(Slice to) -> slice(out.append("pop:"), to);
      case Action.Nat(boolean source, int address) ->
          address == 0
              ? out.append("nat")
              : ipv4(out.append(source ? "nat(src=" : "nat(dst="), address).append(')');
      case Action.HashSource hash ->
          slice(
                  out.append(
                      "multipath(eth_src,%d,modulo_n,%d,0,".formatted(hash.seed(), hash.links())),
                  hash.to())
              .append(')');
      case Action.LoadIfLive(int port, Slice to) ->
          slice(out.append("bundle_load(eth_src,0,active_backup,ofport,"), to)
              .append(",members:")
              .append(port)
              .append(')');
      case Action.CheckLength(int bytes, Slice larger) ->
          slice(out.append("check_pkt_larger(").append(bytes).append(")->"), larger);
      case Action.Controller(int id, String note) ->
          HexFormat.ofDelimiter(".")
              .formatHex(
                  out.append("controller(id=").append(id).append(",userdata="),
                  HexFormat.of().parseHex(note))
              .append(')');
      case Action.Note note ->
          HexFormat.ofDelimiter(".").formatHex(out.append("note:"), note.bytes());
      case Action.DecTtl _ -> out.append("dec_ttl");
      case Action.PushVlan _ -> out.append("push_vlan:0x8100");
      case Action.PopVlan _ -> out.append("pop_vlan");
      case Action.CtClear _ -> out.append("ct_clear");
      case Action.Clone(List<Action> actions) -> actions(out.append("clone("), actions).append(')');
    };
  }

  private static StringBuilder ct(StringBuilder out, Action.Ct ct) {
    out.append(ct.commit() ? "ct(commit," : "ct(").append(ct.force() ? "force," : "");
    if (ct.table() != Action.Ct.NO_TABLE) {
      out.append("table=").append(ct.table()).append(',');
    }
    Slice zone = ct.zoneField();
    if (zone == null) {
      out.append("zone=").append(ct.zone());
    } else {
      slice(out.append("zone="), zone);
    }
    if (!ct.exec().isEmpty()) {
      actions(out.append(",exec("), ct.exec()).append(')');
    }
    return out.append(')');
  }

  private static StringBuilder slice(StringBuilder out, Slice slice) {
    name(out, slice.field()).append('[');
    if (slice.bits() != slice.field().bits()) {
      out.append(slice.offset()).append("..").append(slice.offset() + slice.bits() - 1);
    }
    return out.append(']');
  }

  /** In an action, plain {@code in_port} would name the 16-bit field of OpenFlow 1.0. */
  private static StringBuilder name(StringBuilder out, MatchField field) {
    return out.append(field == MatchField.IN_PORT ? "in_port_oxm" : field.text);
  }

  private static StringBuilder value(StringBuilder out, Match.Term term) {
    boolean exact = term.isExact();
    long value = term.value();
    long mask = term.mask();
    return switch (term.field().style) {
      case DECIMAL -> exact ? out.append(value) : hex(hex(out, value).append('/'), mask);
      case HEX -> {
        hex(out, term.highValue(), value);
        yield exact ? out : hex(out.append('/'), term.highMask(), mask);
      }
      case IPV6 -> {
        ipv6(out, new Bits(term.highValue(), value));
        yield exact ? out : out.append('/').append(new Bits(term.highMask(), mask).count());
      }
      case MAC -> exact ? mac(out, value) : mac(mac(out, value).append('/'), mask);
      case IPV4 -> exact ? ipv4(out, value) : netmask(ipv4(out, value).append('/'), (int) mask);
      case CT_STATE -> ctState(out, value, mask);
      case FRAGMENT -> out.append(Fragment.of(value, mask).name().toLowerCase(Locale.ROOT));
    };
  }

  private static StringBuilder hex(StringBuilder out, long value) {
    out.append('0').append('x');
    for (int shift = (63 - Long.numberOfLeadingZeros(value | 1)) & ~3; shift >= 0; shift -= 4) {
      out.append(HEX[(int) (value >>> shift) & 15]);
    }
    return out;
  }

  private static StringBuilder hex(StringBuilder out, long high, long low) {
    return high == 0 ? hex(out, low) : hex(out, high).append(HexFormat.of().toHexDigits(low));
  }

  /** All eight groups, so that every program spells it alike. */
  private static StringBuilder ipv6(StringBuilder out, Bits address) {
    for (int group = 0; group < 8; group++) {
      long half = group < 4 ? address.high() : address.low();
      out.append(group == 0 ? "" : ":")
          .append(Long.toHexString(half >>> (48 - group % 4 * 16) & 0xffff));
    }
    return out;
  }

  private static StringBuilder mac(StringBuilder out, long value) {
    for (int shift = 40; shift >= 0; shift -= 8) {
      int octet = (int) (value >>> shift);
      out.append(HEX[octet >>> 4 & 15]).append(HEX[octet & 15]);
      if (shift > 0) {
        out.append(':');
      }
    }
    return out;
  }

  private static StringBuilder ipv4(StringBuilder out, long value) {
    int address = (int) value;
    out.append(address >>> 24).append('.').append(address >>> 16 & 0xff).append('.');
    return out.append(address >>> 8 & 0xff).append('.').append(address & 0xff);
  }

  private static StringBuilder netmask(StringBuilder out, int mask) {
    return (~mask & -mask) == 0 ? out.append(Integer.bitCount(mask)) : ipv4(out, mask);
  }

  private static StringBuilder ctState(StringBuilder out, long value, long mask) {
    for (int bit = 0; bit < CT_FLAGS.length; bit++) {
      if ((mask >>> bit & 1) != 0) {
        out.append((value >>> bit & 1) != 0 ? '+' : '-').append(CT_FLAGS[bit]);
      }
    }
    return out;
  }
}
