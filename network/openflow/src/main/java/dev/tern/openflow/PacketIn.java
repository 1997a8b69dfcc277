package dev.tern.openflow;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A packet that a rule has sent to this connection, with {@link Action.Controller}.
 *
 * @param fields the port that it came from, and the registers that are not 0
 */
public record PacketIn(int xid, byte[] frame, Match fields, byte[] note) implements Reply {
  static final int EXTENSION = 4;

  private static final int SET_CONFIG = 9;
  private static final int PACKET_OUT = 13;
  private static final int SET_FORMAT = 16;
  private static final int SET_ID = 20;
  private static final int SUBTYPE = 30;
  private static final int FORMAT_WITH_NOTES = 2;
  private static final int BY_ACTION = 1 << 1;
  private static final int FRAME = 0;
  private static final int FIELDS = 6;
  private static final int NOTE = 7;
  private static final long CONTROLLER_PORT = 0xffff_fffdL;

  /** The ids of the fields that it keeps. The switch sends others that we have no names for. */
  private static final Set<Integer> KEPT =
      Stream.concat(
              Stream.of(MatchField.IN_PORT, MatchField.METADATA),
              EnumSet.range(MatchField.REG0, MatchField.XREG7).stream())
          .map(field -> field.id)
          .collect(Collectors.toUnmodifiableSet());

  /** Asks for the packets that rules send to this id. */
  public static ByteBuf subscribe(ByteBuf out, int xid, int id) {
    Messages.header(out, EXTENSION, 20, xid)
        .writeInt(ActionCodec.NICIRA)
        .writeInt(SET_FORMAT)
        .writeInt(FORMAT_WITH_NOTES);
    Messages.header(out, EXTENSION, 24, xid)
        .writeInt(ActionCodec.NICIRA)
        .writeInt(SET_ID)
        .writeLong(id);
    Messages.header(out, SwitchPort.SET_ASYNC, 16, xid);
    out.writeShort(SwitchPort.PACKET_IN_REASONS).writeShort(8).writeInt(BY_ACTION);
    return Messages.header(out, SET_CONFIG, 12, xid).writeInt(0xffff);
  }

  /** Has the switch run actions on a frame that comes from no port. */
  public static ByteBuf send(ByteBuf out, int xid, List<Action> actions, byte[] frame) {
    return sendFrom(out, xid, CONTROLLER_PORT, actions, frame);
  }

  /** The same, as if it came from an interface. */
  public static ByteBuf sendFrom(
      ByteBuf out, int xid, long port, List<Action> actions, byte[] frame) {
    int start = out.writerIndex();
    Messages.header(out, PACKET_OUT, 0, xid).writeInt(-1).writeInt(0);
    RuleCodec.writeMatch(out, Match.ANY.with(MatchField.IN_PORT, port));
    int first = out.writerIndex();
    ActionCodec.write(out, actions);
    out.setShort(start + 12, out.writerIndex() - first).writeBytes(frame);
    return out.setShort(start + 2, out.writerIndex() - start);
  }

  static Reply read(int xid, ByteBuf in) {
    if (in.readableBytes() < 8 || in.readInt() != ActionCodec.NICIRA || in.readInt() != SUBTYPE) {
      return new Other(xid, EXTENSION);
    }
    byte[] frame = {};
    byte[] note = {};
    Match fields = Match.ANY;
    while (in.isReadable()) {
      int type = in.readUnsignedShort();
      int length = in.readUnsignedShort();
      ByteBuf value = in.readSlice(length - 4);
      in.skipBytes(-length & 7);
      switch (type) {
        case FRAME -> frame = ByteBufUtil.getBytes(value);
        case NOTE -> note = ByteBufUtil.getBytes(value);
        case FIELDS -> fields = readFields(value);
        default -> {}
      }
    }
    return new PacketIn(xid, frame, fields, note);
  }

  private static Match readFields(ByteBuf in) {
    Match fields = Match.ANY;
    while (in.isReadable()) {
      int header = in.getInt(in.readerIndex());
      ByteBuf field = in.readSlice(4 + (header & 0xff));
      fields = KEPT.contains(header >>> 9) ? fields.with(Oxm.read(field)) : fields;
    }
    return fields;
  }

  public long get(Slice slice) {
    return (fields.value(slice.field()) & slice.mask()) >>> slice.offset();
  }

  /** Actions that give a packet the registers that this one had. The list may be added to. */
  public List<Action> registers() {
    return fields.terms().stream()
        .filter(term -> term.field() != MatchField.IN_PORT)
        .map(term -> Action.set(term.field(), term.value()))
        .collect(Collectors.toCollection(ArrayList<Action>::new));
  }
}
