package dev.tern.universal;

import dev.tern.node.Wire;
import dev.tern.openflow.Action;
import io.netty.buffer.ByteBuf;

/**
 * A port whose guest may ask its hypervisor for metadata or names. Rules hand its packets to one
 * device, from an alias that stands for the port. The rule that leads the answers back has that
 * alias as its cookie, and this as its note.
 *
 * @param instance the compute service's id, or empty if the guest has no metadata
 * @param project may be empty
 * @param networkNamesOnly whether the names on its tenant's other networks are hidden from it
 */
public record ServedPort(
    int tenant,
    int network,
    int zone,
    int ip,
    String instance,
    String project,
    boolean networkNamesOnly) {
  /** Has the rules that lead back. */
  public static final int TABLE = 9;

  /** Of the device. No port's {@code iface_id} has a slash. */
  public static final String LABEL = "tern/services";

  public static final long MARK = Seat.mark(LABEL);

  /** The device's own addresses, which no guest sees. The IP is 192.0.0.8. */
  public static final int DEVICE_IP = 0xc000_0008;

  public static final long DEVICE_MAC = 0x0274_7204_0000L;

  /** 240.0.0.0/4. An alias ends in the low bits of the port's key, and then its seat. */
  public static final long ALIASES = 0xf000_0000L;

  public static final int KEY_BITS = 12;

  /** What {@link Question#QUIET} finds in {@link Question#CODE} for such packets. */
  public static final int CODE = 15;

  public static final int METADATA = 80;
  public static final int DNS = 53;

  public static long alias(int portKey, int seat) {
    return ALIASES | (long) (portKey % (1 << KEY_BITS)) << Short.SIZE | seat;
  }

  public Action note() {
    return Action.Note.of(
        Wire.toBytes(
            out -> {
              out.writeInt(tenant).writeInt(network).writeShort(zone).writeInt(ip);
              Wire.writeString(out, instance);
              Wire.writeString(out, project);
              if (networkNamesOnly) {
                out.writeBoolean(true);
              }
            }));
  }

  public static ServedPort read(ByteBuf note) {
    return new ServedPort(
        note.readInt(),
        note.readInt(),
        note.readUnsignedShort(),
        note.readInt(),
        Wire.readString(note),
        Wire.readString(note),
        note.isReadable() && note.readBoolean());
  }
}
