package dev.tern.agent.count;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tern.openflow.Action;
import dev.tern.openflow.Bits;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import dev.tern.universal.InterfaceMap;
import dev.tern.universal.Question;
import dev.tern.universal.Vlans;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.util.NetUtil;
import java.nio.ByteBuffer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One direction of a port or of an outside address. The switch counts it, by a rule whose note says
 * what it is for. So the agent itself has nothing to remember.
 *
 * @param label that of the port's interface, or of the address's uplink
 * @param ip 0 for a port
 * @param vlan that of the address, or 0
 * @param prefix a public one of IPv6, which stands in for the address
 */
record Account(boolean sent, int ip, String label, @Nullable Prefix prefix, int vlan) {
  Account(boolean sent, int ip, String label, @Nullable Prefix prefix) {
    this(sent, ip, label, prefix, 0);
  }

  /** With its router, so that no other tenant's forgeries count. */
  record Prefix(long high, long router) {}

  /** Tells these rules from the others of their table. */
  static final int PRIORITY = 1;

  /** In the note. No label has it. */
  private static final String BEFORE_VLAN = "\n";

  static Stream<Account> bothWays(String label, int ip) {
    return Stream.of(true, false).map(sent -> new Account(sent, ip, label, null));
  }

  /** For a rule of {@link Question#OUTSIDE} or {@link Question#PREFIXES}. */
  static Stream<Account> bothWays(String label, Rule rule) {
    if (rule.table() == Question.OUTSIDE) {
      int ip = (int) rule.match().value(Question.ADDRESS.field());
      int vlan = Vlans.in(rule.match().value(InterfaceMap.MARK));
      return Stream.of(true, false).map(sent -> new Account(sent, ip, label, null, vlan));
    }
    var prefix =
        new Prefix(
            rule.match().value(Question.HOP6_HIGH), Question.loadedBy(rule, Question.ROUTER));
    return Stream.of(true, false)
        .map(sent -> new Account(sent, (int) Question.HOP6, label, prefix));
  }

  EncodedRule rule() {
    Match match =
        Match.ANY
            .with(Question.CODE, (sent ? Question.SENT : Question.RECEIVED).code())
            .with(Question.ADDRESS, Integer.toUnsignedLong(ip));
    ByteBuf note = Unpooled.buffer().writeBoolean(sent).writeInt(ip);
    if (prefix == null) {
      match = match.with(InterfaceMap.MARK, Vlans.mark(label, vlan));
    } else {
      note.writeLong(prefix.high);
      match =
          match
              .with(Question.ROUTER, prefix.router)
              .with(MatchField.ETH_TYPE, 0x86dd)
              .with(
                  sent ? MatchField.IPV6_SRC : MatchField.IPV6_DST,
                  new Bits(prefix.high, 0),
                  Bits.prefix(Long.SIZE));
    }
    note.writeCharSequence(vlan == 0 ? label : label + BEFORE_VLAN + vlan, UTF_8);
    return Rule.of(Question.QUIET, PRIORITY, match, Action.Note.of(ByteBufUtil.getBytes(note)))
        .encode();
  }

  /** It names no router, so the accounts of a prefix that has had several are equal. */
  static Account ofNote(byte[] bytes) {
    ByteBuf note = Unpooled.wrappedBuffer(bytes);
    boolean sent = note.readBoolean();
    int ip = note.readInt();
    Prefix prefix = ip == (int) Question.HOP6 ? new Prefix(note.readLong(), 0) : null;
    String[] where = note.toString(UTF_8).replace("\0", "").split(BEFORE_VLAN, 2);
    return new Account(
        sent, ip, where[0], prefix, where.length == 1 ? 0 : Integer.parseInt(where[1]));
  }

  String address() {
    return prefix == null
        ? NetUtil.intToIpAddress(ip)
        : NetUtil.bytesToIpAddress(ByteBuffer.allocate(2 * Long.BYTES).putLong(prefix.high).array())
            + "/64";
  }
}
