package dev.tern.universal;

import dev.tern.node.Wire;
import dev.tern.openflow.Action;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.Rule;
import io.netty.buffer.ByteBuf;
import java.util.Optional;

/**
 * A balancer's health check of one member, as the member's hypervisor finds it in a note. The
 * hypervisor connects from the services' device to the alias, as {@link ServedPort} describes.
 *
 * @param id tells it from the switch's other checks, and from most that had its place before
 * @param ip the member's own
 * @param path what to get by HTTP, or empty if a connection is enough
 */
public record MemberCheck(int id, int tenant, int alias, int ip, int port, String path) {
  /** Of the rules in {@link ServedPort#TABLE} that have such a note. No alias is so small. */
  public static final long COOKIE = 1;

  /** The device's address for checks, which no guest sees. */
  public static final int DEVICE_IP = ServedPort.DEVICE_IP - 1;

  /**
   * It has 31 bits. Takes the member's seat, place and round, and the keys of its port and
   * balancer.
   *
   * @param arriving whether the port is migrating here. What failed before the guest came must not
   *     count afterwards
   */
  public static int id(int seat, int place, int port, int balancer, int round, boolean arriving) {
    return ((31 * port + balancer + round) & 0xff) << 23
        | (arriving ? 1 << 22 : 0)
        | place << Short.SIZE
        | seat;
  }

  public Action note() {
    return Action.Note.of(
        Wire.toBytes(
            out ->
                Wire.writeString(
                    out.writeInt(id).writeInt(tenant).writeInt(alias).writeInt(ip).writeShort(port),
                    path)));
  }

  public static Optional<MemberCheck> in(EncodedRule rule) {
    return rule.cookie() == COOKIE
        ? rule.decode().flatMap(Rule::note).map(MemberCheck::read)
        : Optional.empty();
  }

  private static MemberCheck read(ByteBuf note) {
    return new MemberCheck(
        note.readInt(),
        note.readInt(),
        note.readInt(),
        note.readInt(),
        note.readUnsignedShort(),
        Wire.readString(note));
  }
}
