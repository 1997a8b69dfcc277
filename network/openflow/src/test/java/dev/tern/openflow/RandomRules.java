package dev.tern.openflow;

import static dev.tern.openflow.MatchField.ARP_OP;
import static dev.tern.openflow.MatchField.ARP_THA;
import static dev.tern.openflow.MatchField.CONJ_ID;
import static dev.tern.openflow.MatchField.CT_IPV6_DST;
import static dev.tern.openflow.MatchField.CT_IPV6_SRC;
import static dev.tern.openflow.MatchField.CT_LABEL;
import static dev.tern.openflow.MatchField.CT_MARK;
import static dev.tern.openflow.MatchField.CT_NW_DST;
import static dev.tern.openflow.MatchField.CT_NW_PROTO;
import static dev.tern.openflow.MatchField.CT_NW_SRC;
import static dev.tern.openflow.MatchField.CT_STATE;
import static dev.tern.openflow.MatchField.CT_TP_DST;
import static dev.tern.openflow.MatchField.CT_ZONE;
import static dev.tern.openflow.MatchField.ETH_DST;
import static dev.tern.openflow.MatchField.ETH_SRC;
import static dev.tern.openflow.MatchField.ETH_TYPE;
import static dev.tern.openflow.MatchField.ICMPV6_CODE;
import static dev.tern.openflow.MatchField.ICMPV6_TYPE;
import static dev.tern.openflow.MatchField.ICMP_CODE;
import static dev.tern.openflow.MatchField.ICMP_TYPE;
import static dev.tern.openflow.MatchField.IN_PORT;
import static dev.tern.openflow.MatchField.IPV6_DST;
import static dev.tern.openflow.MatchField.IPV6_SRC;
import static dev.tern.openflow.MatchField.IP_DST;
import static dev.tern.openflow.MatchField.IP_FRAG;
import static dev.tern.openflow.MatchField.IP_PROTO;
import static dev.tern.openflow.MatchField.IP_SRC;
import static dev.tern.openflow.MatchField.METADATA;
import static dev.tern.openflow.MatchField.ND_TARGET;
import static dev.tern.openflow.MatchField.NW_TTL;
import static dev.tern.openflow.MatchField.REG1;
import static dev.tern.openflow.MatchField.REG3;
import static dev.tern.openflow.MatchField.REG4;
import static dev.tern.openflow.MatchField.REG5;
import static dev.tern.openflow.MatchField.REG6;
import static dev.tern.openflow.MatchField.REG7;
import static dev.tern.openflow.MatchField.REG9;
import static dev.tern.openflow.MatchField.TCP_FLAGS;
import static dev.tern.openflow.MatchField.TCP_SRC;
import static dev.tern.openflow.MatchField.TUN_ID;
import static dev.tern.openflow.MatchField.UDP_DST;
import static dev.tern.openflow.MatchField.UDP_SRC;
import static dev.tern.openflow.MatchField.VLAN_VID;
import static dev.tern.openflow.MatchField.XREG2;
import static dev.tern.openflow.MatchField.XREG7;

import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Random;

/** Seeded rules that Open vSwitch accepts, over every field and action. */
public final class RandomRules {
  private static final EnumSet<MatchField> READ_ONLY =
      EnumSet.of(
          IN_PORT, CONJ_ID, CT_STATE, CT_ZONE, CT_MARK, CT_LABEL, ETH_TYPE, VLAN_VID, IP_PROTO,
          IP_FRAG, TCP_FLAGS);

  private final Random random;

  /** The fields whose prerequisites the rule being made matches. */
  private final List<MatchField> usable = new ArrayList<>();

  public RandomRules(long seed) {
    random = new Random(seed);
  }

  /** Compares shapes without numbering them, since a process has only so many numbers. */
  public static boolean sameShape(EncodedRule one, EncodedRule other) {
    EncodedRule shape = Shapes.of(one.bytes());
    return shape != null && shape.equals(Shapes.of(other.bytes()));
  }

  /** So many rules with distinct keys, in tables 0 to 99. */
  public List<Rule> next(int count) {
    var rules = new LinkedHashMap<Rule.Key, Rule>();
    while (rules.size() < count) {
      Rule rule = next();
      rules.put(rule.key(), rule);
    }
    return List.copyOf(rules.values());
  }

  public Rule next() {
    Match match = protocol();
    Collections.shuffle(usable, random);
    for (MatchField field : usable.subList(0, random.nextInt(6))) {
      match = condition(match, field);
    }
    int table = random.nextInt(100);
    return new Rule(table, random.nextInt(65_536), match, actions(table));
  }

  private Match protocol() {
    usable.clear();
    usable.addAll(EnumSet.range(IN_PORT, ETH_DST));
    usable.add(VLAN_VID);
    int kind = random.nextInt(10);
    if (kind == 0) {
      return Match.ANY;
    } else if (kind == 1) {
      usable.addAll(EnumSet.range(ARP_OP, ARP_THA));
      return Match.ANY.with(ETH_TYPE, 0x806);
    }
    if (kind >= 7) {
      return ipv6(kind - 7);
    }
    usable.addAll(List.of(IP_SRC, IP_DST, NW_TTL));
    Match ip = Match.ANY.with(ETH_TYPE, 0x800);
    return switch (kind) {
      case 2 -> offering(ip.with(IP_PROTO, 6), TCP_SRC, TCP_FLAGS);
      case 3 -> offering(ip.with(IP_PROTO, 17), UDP_SRC, UDP_DST);
      case 4 -> offering(ip.with(IP_PROTO, 1), ICMP_TYPE, ICMP_CODE);
      case 5 -> ip.with(pick(List.of(Fragment.values())));
      default -> tracked(ip, CT_NW_SRC, CT_NW_DST);
    };
  }

  private Match ipv6(int kind) {
    usable.addAll(List.of(IPV6_SRC, IPV6_DST, NW_TTL));
    Match ip = Match.ANY.with(ETH_TYPE, 0x86dd);
    Match icmp = ip.with(IP_PROTO, 58);
    return switch (kind) {
      case 0 ->
          random.nextBoolean()
              ? offering(ip.with(IP_PROTO, 6), TCP_SRC, TCP_FLAGS)
              : offering(icmp, ICMPV6_TYPE, ICMPV6_CODE);
      case 1 -> offering(icmp.with(ICMPV6_TYPE, 135 + random.nextInt(2)), ND_TARGET, ND_TARGET);
      default -> tracked(ip, CT_IPV6_SRC, CT_IPV6_DST);
    };
  }

  private Match tracked(Match ip, MatchField source, MatchField destination) {
    usable.addAll(List.of(source, destination));
    return offering(
        ip.withCtState(CtState.ESTABLISHED, 0).with(CT_NW_PROTO, 6), CT_NW_PROTO, CT_TP_DST);
  }

  private Match offering(Match match, MatchField first, MatchField last) {
    usable.addAll(EnumSet.range(first, last));
    return match;
  }

  private Match condition(Match match, MatchField field) {
    if (field == CT_STATE) {
      return match.withCtState(CtState.TRACKED, random.nextInt(2) * CtState.INVALID);
    } else if (field == VLAN_VID) {
      return match.with(
          field, 0x1000 | random.nextInt(4096), random.nextBoolean() ? 0x1000 : 0x1fff);
    } else if (field.firstOverlaidRegister() >= 0 || field == CT_NW_PROTO) {
      return match;
    }
    return match.with(term(field));
  }

  private Match.Term term(MatchField field) {
    if (!field.wide()) {
      long mask = mask(field);
      return new Match.Term(field, value(field) & mask, mask);
    }
    Bits mask =
        switch (random.nextInt(field == CT_LABEL ? 4 : 2)) {
          case 0 -> Bits.ALL;
          case 1 -> Bits.prefix(1 + random.nextInt(Bits.SIZE));
          case 2 -> new Bits(0, mask(field));
          default -> new Bits(random.nextLong() | 1, random.nextLong());
        };
    return new Match.Term(field, new Bits(random.nextLong(), random.nextLong()), mask);
  }

  private long value(MatchField field) {
    boolean small = field == IN_PORT || field == ARP_OP;
    return small ? 1 + random.nextInt(255) : random.nextLong() & field.fullMask();
  }

  private long mask(MatchField field) {
    long full = field.fullMask();
    return switch (field.maskable() ? random.nextInt(3) : 0) {
      case 0 -> full;
      case 1 -> full << random.nextInt(Math.min(64, field.bits())) & full;
      default -> (random.nextLong() | 1) & full;
    };
  }

  private List<Action> actions(int table) {
    var actions = new ArrayList<Action>();
    if (random.nextInt(10) == 0) {
      return List.of(new Action.Conjunction(random.nextInt(), 1 + random.nextInt(3), 3));
    }
    for (int i = random.nextInt(5); i > 0; i--) {
      actions.add(action());
    }
    if (random.nextBoolean()) {
      actions.add(Action.gotoTable(table + 1 + random.nextInt(100)));
    }
    return actions;
  }

  private Action action() {
    boolean ip = usable.contains(NW_TTL);
    MatchField target =
        pick(
            usable.stream()
                .filter(f -> !READ_ONLY.contains(f) && f.compareTo(ARP_THA) <= 0)
                .toList());
    return switch (random.nextInt(ip ? 16 : 9)) {
      case 0 -> random.nextBoolean() ? Action.IN_PORT : Action.output(1 + random.nextInt(65_000));
      case 1, 2 -> new Action.SetField(term(target));
      case 3 -> {
        MatchField source = pick(usable.stream().filter(f -> f != VLAN_VID).toList());
        int bits = random.nextBoolean() ? Math.min(source.bits(), target.bits()) : 5;
        yield Action.move(slice(source, bits), slice(target, bits));
      }
      case 4 -> Action.resubmit(random.nextInt(254));
      case 5 -> new Action.OutputField(slice(REG3, 16));
      case 6 -> new Action.Push(slice(pick(List.of(ETH_SRC, XREG2, REG1, TUN_ID)), 32));
      case 7 -> new Action.Pop(slice(pick(List.of(ETH_DST, XREG7, REG9, METADATA)), 32));
      case 8 -> new Action.Clone(List.of(Action.set(REG4, 7), Action.resubmit(9)));
      case 9 -> Action.DEC_TTL;
      case 10 -> Action.track(slice(REG5, 16), random.nextInt(254));
      case 11 -> commit();
      case 12 ->
          random.nextBoolean()
              ? new Action.Note("0b".repeat(random.nextInt(20)))
              : new Action.Controller(1 + random.nextInt(9), "0a".repeat(1 + random.nextInt(20)));
      case 13 ->
          random.nextBoolean()
              ? new Action.CheckLength(random.nextInt(10_000), slice(REG9, 1))
              : new Action.HashSource(random.nextInt(100), slice(REG9, 1 + random.nextInt(16)));
      case 14 ->
          Action.commit(
              slice(REG6, 16),
              9,
              random.nextBoolean() || !usable.contains(IP_SRC)
                  ? Action.Nat.KNOWN
                  : new Action.Nat(random.nextBoolean(), random.nextInt() | 1));
      default -> Action.CT_CLEAR;
    };
  }

  private Action commit() {
    return switch (random.nextInt(3)) {
      case 0 ->
          Action.commit(slice(REG6, 16), Action.Ct.NO_TABLE, new Action.SetField(term(CT_LABEL)));
      case 1 ->
          new Action.Ct(true, true, slice(REG6, 16), 0, 9, List.of(Action.move(REG7, CT_MARK)));
      default -> new Action.Ct(true, false, null, random.nextInt(65_536), 7, List.of());
    };
  }

  private Slice slice(MatchField field, int bits) {
    return field.slice(random.nextInt(field.bits() - bits + 1), bits);
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
