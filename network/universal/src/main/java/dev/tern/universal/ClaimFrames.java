package dev.tern.universal;

import dev.tern.openflow.Action;
import dev.tern.openflow.Bits;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.stream.Stream;

/**
 * The broadcasts of a {@link Claimant}, and the matches that know its notices. A network may drop
 * the operations of ARP that are set aside for them. So a restored cluster sends each in a plain
 * form too: as a probe for a duplicate address, which no cache learns from.
 */
public final class ClaimFrames {
  /**
   * A claim is an ARP frame, and after that the cluster, the group, the size of an entry, and the
   * entries: addresses, or the high halves of prefixes.
   */
  public static final int CLAIM_AT = 60;

  /** The priority of {@link #ignoringNoticesOf}, above the agent's rules that obey a notice. */
  public static final int IGNORES_OWN = 4;

  private static final long BROADCAST = 0xffff_ffff_ffffL;
  private static final int ARP = 0x0806;
  private static final int ARP_REQUEST = 1;
  private static final int IP6 = 0x86dd;
  private static final int ICMP6 = 58;
  private static final int SOLICITATION = 135;
  private static final int SOLICITATION_BYTES = 24;
  private static final long ASKER_BIT = 1L << 44;

  /** Set in the cluster that a plain notice names, since other probes have no target's MAC. */
  private static final long NOTICE_BIT = 1L << 47;

  private static final Match FROM_AN_ASKER =
      Match.ANY.with(MatchField.ETH_SRC, asker(0x0a74_0000_0000L), 0xffff_0000_0000L);
  private static final Match NOTICE =
      Match.ANY.with(MatchField.ETH_TYPE, ARP).with(MatchField.ARP_OP, Question.ARP_NOTICE);
  private static final Match PROBE =
      FROM_AN_ASKER.with(MatchField.ETH_TYPE, ARP).with(MatchField.ARP_OP, ARP_REQUEST);
  private static final Match PROBE6 =
      FROM_AN_ASKER
          .with(MatchField.ETH_TYPE, IP6)
          .with(MatchField.IP_PROTO, ICMP6)
          .with(MatchField.ICMPV6_TYPE, SOLICITATION);

  private ClaimFrames() {}

  /** For an outside MAC, one that is no address's. */
  public static long asker(long mac) {
    return mac ^ ASKER_BIT;
  }

  /** One match for each form of notice. */
  public static List<Match> anyNotice() {
    return List.of(NOTICE, PROBE.with(MatchField.ARP_THA, NOTICE_BIT, NOTICE_BIT), PROBE6);
  }

  /** A switch needs these before it gives notice, since a network may send a broadcast back. */
  public static List<EncodedRule> ignoringNoticesOf(long cluster) {
    return noticesOf(cluster).stream().map(own -> ignoring(IGNORES_OWN, own)).toList();
  }

  /** An answer to a plain notice would draw the address's MAC to this switch. */
  public static EncodedRule ignoring(int priority, Match notice) {
    return Rule.of(Question.FLAGS, priority, notice, Action.set(Question.HUSHED, 1)).encode();
  }

  private static List<Match> noticesOf(long cluster) {
    long named = cluster & BROADCAST;
    return List.of(
        NOTICE.with(MatchField.ARP_THA, named),
        PROBE.with(MatchField.ARP_THA, named | NOTICE_BIT),
        PROBE6.with(MatchField.IPV6_DST, groupOf(named), Bits.ALL));
  }

  private static Bits groupOf(long target) {
    return new Bits(0xff02L << 48, 0x1_ff00_0000L | (target & 0xff_ffff));
  }

  static ByteBuf claimOf(Claimant.Version version, List<Holding> some) {
    int bytes = some.getFirst().place().bytes();
    ByteBuf claim =
        Unpooled.buffer().writeLong(version.cluster()).writeLong(version.group()).writeByte(bytes);
    for (Holding each : some) {
      claim.writeBytes(Unpooled.copyLong(each.place().entry()), Long.BYTES - bytes, bytes);
    }
    return claim;
  }

  /** The frames that {@link Question#CLAIMS} match. */
  static Stream<ByteBuf> carrying(ByteBuf claim, Holding from, boolean plainToo) {
    long asker = asker(from.mac());
    return (plainToo ? Stream.of(Question.ARP_CLAIM, ARP_REQUEST) : Stream.of(Question.ARP_CLAIM))
        .map(operation -> arp(asker, operation, asker, 0, 0).writeBytes(claim.slice()));
  }

  static List<ByteBuf> notices(Holding of, long cluster) {
    long asker = asker(of.mac());
    long entry = of.place().entry();
    long named = cluster & BROADCAST;
    return of.place().isPrefix()
        ? List.of(
            arp(asker, Question.ARP_NOTICE, 0, named, entry),
            solicitation(asker, new Bits(entry, named | NOTICE_BIT)))
        : List.of(
            arp(asker, Question.ARP_NOTICE, asker, named, entry & 0xffff_ffffL),
            arp(asker, ARP_REQUEST, asker, named | NOTICE_BIT, entry & 0xffff_ffffL));
  }

  /** The sender's address is the high half of the two. */
  private static ByteBuf arp(long from, int operation, long sender, long target, long addresses) {
    ByteBuf out = broadcast(from, ARP).writeLong(0x0001_0800_0604_0000L | operation);
    writeMac(out, sender).writeInt((int) (addresses >>> Integer.SIZE));
    writeMac(out, target).writeInt((int) addresses);
    return out.writeZero(CLAIM_AT - out.writerIndex());
  }

  /** From no address, to the target's group. */
  private static ByteBuf solicitation(long from, Bits target) {
    ByteBuf out = broadcast(from, IP6).writeInt(6 << 28);
    out.writeShort(SOLICITATION_BYTES).writeByte(ICMP6).writeByte(255).writeZero(16);
    int summedFrom = out.writerIndex();
    Bits group = groupOf(target.low());
    out.writeLong(group.high()).writeLong(group.low());
    int checksumAt = out.writeByte(SOLICITATION).writeByte(0).writerIndex();
    out.writeZero(6).writeLong(target.high()).writeLong(target.low());
    int sum = SOLICITATION_BYTES + ICMP6;
    for (int at = summedFrom; at < out.writerIndex(); at += Short.BYTES) {
      sum += out.getUnsignedShort(at);
    }
    return out.setShort(checksumAt, -sum % 0xffff + 0xffff);
  }

  private static ByteBuf broadcast(long from, int type) {
    return writeMac(writeMac(Unpooled.buffer(), BROADCAST), from).writeShort(type);
  }

  private static ByteBuf writeMac(ByteBuf out, long mac) {
    return out.writeShort((int) (mac >>> Integer.SIZE)).writeInt((int) mac);
  }
}
