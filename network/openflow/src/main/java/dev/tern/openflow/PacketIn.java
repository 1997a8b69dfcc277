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
  private static final int FRAME_AT = 16;
  private static final int PROPERTY_HEADER = 4;
  private static final int ETHERNET_BYTES = 14;
  private static final int WRAP = 1 << Short.SIZE;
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

  /** Has the switch run actions on a frame from no port. One that no message can hold is lost. */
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
    return Messages.fits(out.writerIndex() - start)
        ? Messages.end(out, start)
        : out.writerIndex(start);
  }

  /**
   * The length of the message at the reader index, or 0 if too little has come to tell.
   *
   * <p>Open vSwitch hands a frame over whole, whatever the action's {@code max_len}. If the message
   * is then too long, its header has only the low 16 bits of its length, and what seems to follow
   * it is the sender's own bytes. The frame comes first, so its length gives that away.
   */
  static int trueLength(ByteBuf in) {
    int at = in.readerIndex();
    int stated = in.getUnsignedShort(at + 2);
    if (in.getUnsignedByte(at + 1) != EXTENSION) {
      return possible(stated);
    }
    if (in.readableBytes() < FRAME_AT) {
      return 0;
    }
    if (in.getInt(at + 8) != ActionCodec.NICIRA || in.getInt(at + 12) != SUBTYPE) {
      return possible(stated);
    }
    if (in.readableBytes() < FRAME_AT + PROPERTY_HEADER) {
      return 0;
    }
    int frame = propertyLength(in, at + FRAME_AT);
    return stated < FRAME_AT + frame ? stated + WRAP : stated;
  }

  private static int possible(int length) {
    OpenFlowException.unless(length >= Long.BYTES, "a message has an impossible length");
    return length;
  }

  /** A frame's can have wrapped too. It then seems too short for Ethernet. */
  private static int propertyLength(ByteBuf in, int at) {
    int stated = in.getUnsignedShort(at + 2);
    boolean wrapped = in.getUnsignedShort(at) == FRAME && stated < PROPERTY_HEADER + ETHERNET_BYTES;
    return wrapped ? stated + WRAP : stated;
  }

  static Reply read(int xid, ByteBuf in) {
    if (in.readableBytes() < 8 || in.readInt() != ActionCodec.NICIRA || in.readInt() != SUBTYPE) {
      return new Other(xid, EXTENSION);
    }
    byte[] frame = {};
    byte[] note = {};
    Match fields = Match.ANY;
    while (in.isReadable()) {
      int type = in.getUnsignedShort(in.readerIndex());
      int length = propertyLength(in, in.readerIndex());
      ByteBuf value = in.readSlice(length).skipBytes(PROPERTY_HEADER);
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
