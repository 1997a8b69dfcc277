package dev.tern.openflow;

import static dev.tern.openflow.OpenFlowException.unless;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/**
 * Actions on the wire: a 16-bit type, a 16-bit length and a body padded to 8 bytes. The Open
 * vSwitch extensions share one type, and follow it with a vendor and a subtype. The reader refuses
 * every option that {@link Action} cannot express, so that a foreign rule never passes for one of
 * ours.
 */
final class ActionCodec {
  static final int NICIRA = 0x2320;
  private static final int ETH_TYPE_VLAN = 0x8100;

  static final int OUTPUT = 0;
  private static final int PUSH_VLAN = 17;
  private static final int POP_VLAN = 18;
  static final int DEC_TTL = 24;
  static final int SET_FIELD = 25;
  static final int COPY_FIELD = 28;
  static final int EXTENSION = 0xffff;

  static final int NOTE = 8;
  private static final int MULTIPATH = 10;
  private static final int BUNDLE_LOAD = 13;
  static final int RESUBMIT = 14;
  private static final int OUTPUT_FIELD = 15;
  private static final int PUSH = 27;
  private static final int POP = 28;
  private static final int CONJUNCTION = 34;
  private static final int CT = 35;
  private static final int NAT = 36;
  static final int CONTROLLER = 37;
  private static final int CLONE = 42;
  private static final int CT_CLEAR = 43;
  private static final int CHECK_LENGTH = 49;

  private static final int NAT_SOURCE = 1;
  private static final int NAT_DESTINATION = 2;
  private static final int ONE_ADDRESS = 1;

  /** The headers of a controller action's id and note. The note's own length is added to it. */
  static final int ID_PROPERTY = 0x0001_0008;

  static final int NOTE_PROPERTY = 0x0003_0004;

  /** Where the note starts in a controller action. */
  static final int NOTE_AT = 28;

  /** Its fields and its algorithm: the source MAC, modulo the links. */
  private static final int PLAIN_HASH = 0;

  /** The kind of a bundle's members, which are ports, and their count. */
  private static final long ONE_PORT = 0x0000_0002_0001L;

  private static final int COMMIT = 1;
  private static final int FORCE = 2;
  private static final int SAME_IN_PORT = 0xfff8;
  private static final int MAX_DEPTH = 16;

  private ActionCodec() {}

  static void write(ByteBuf out, List<Action> actions) {
    for (Action action : actions) {
      int start = out.writerIndex();
      writeUnpadded(out, action);
      out.writeZero((start - out.writerIndex()) & 7);
      out.setShort(start + 2, out.writerIndex() - start);
    }
  }

  private static void writeUnpadded(ByteBuf out, Action action) {
    switch (action) {
      case Action.SetField(Match.Term term) -> Oxm.write(begin(out, SET_FIELD), term);
      case Action.Output(int port) -> begin(out, OUTPUT).writeInt(port).writeLong(0);
      case Action.Resubmit(int table) ->
          extension(out, RESUBMIT).writeShort(SAME_IN_PORT).writeByte(table);
      case Action.Move(Slice from, Slice to) -> {
        begin(out, COPY_FIELD).writeShort(from.bits());
        out.writeShort(from.offset()).writeShort(to.offset()).writeShort(0);
        out.writeInt(Oxm.header(from.field())).writeInt(Oxm.header(to.field()));
      }
      case Action.Conjunction(int id, int clause, int clauses) ->
          extension(out, CONJUNCTION).writeByte(clause - 1).writeByte(clauses).writeInt(id);
      case Action.Ct ct -> writeCt(out, ct);
      case Action.OutputField(Slice port) -> {
        extension(out, OUTPUT_FIELD).writeShort(packed(port));
        out.writeInt(Oxm.header(port.field())).writeShort(0xffff);
      }
      case Action.Push(Slice from) -> writeStack(extension(out, PUSH), from);
      case Action.Pop(Slice to) -> writeStack(extension(out, POP), to);
      case Action.Nat(boolean source, int address) -> {
        extension(out, NAT).writeShort(0);
        if (address != 0) {
          out.writeShort(source ? NAT_SOURCE : NAT_DESTINATION)
              .writeShort(ONE_ADDRESS)
              .writeInt(address);
        }
      }
      case Action.CheckLength(int bytes, Slice larger) ->
          extension(out, CHECK_LENGTH)
              .writeShort(bytes)
              .writeShort(larger.offset())
              .writeInt(Oxm.header(larger.field()));
      case Action.Controller(int id, String note) -> {
        extension(out, CONTROLLER).writeZero(6).writeInt(ID_PROPERTY).writeInt(id << 16);
        out.writeInt(NOTE_PROPERTY + note.length() / 2).writeBytes(HexFormat.of().parseHex(note));
      }
      case Action.HashSource hash -> {
        extension(out, MULTIPATH).writeShort(PLAIN_HASH).writeShort(hash.seed()).writeShort(0);
        out.writeShort(PLAIN_HASH).writeShort(hash.links() - 1).writeZero(6);
        out.writeShort(packed(hash.to())).writeInt(Oxm.header(hash.to().field()));
      }
      case Action.LoadIfLive(int port, Slice to) -> {
        extension(out, BUNDLE_LOAD).writeInt(0).writeLong(ONE_PORT);
        out.writeShort(packed(to)).writeInt(Oxm.header(to.field())).writeInt(0).writeShort(port);
      }
      case Action.Note note -> extension(out, NOTE).writeBytes(note.bytes());
      case Action.DecTtl _ -> begin(out, DEC_TTL);
      case Action.PushVlan _ -> begin(out, PUSH_VLAN).writeShort(ETH_TYPE_VLAN);
      case Action.PopVlan _ -> begin(out, POP_VLAN);
      case Action.CtClear _ -> extension(out, CT_CLEAR);
      case Action.Clone(List<Action> actions) -> write(extension(out, CLONE).writeZero(6), actions);
      case Action.GotoTable _ -> throw new IllegalStateException("goto_table is an instruction");
    }
  }

  private static void writeCt(ByteBuf out, Action.Ct ct) {
    extension(out, CT).writeShort((ct.commit() ? COMMIT : 0) | (ct.force() ? FORCE : 0));
    Slice zone = ct.zoneField();
    if (zone == null) {
      out.writeInt(0).writeShort(ct.zone());
    } else {
      out.writeInt(Oxm.header(zone.field())).writeShort(packed(zone));
    }
    write(out.writeByte(ct.table()).writeZero(5), ct.exec());
  }

  private static void writeStack(ByteBuf out, Slice slice) {
    out.writeShort(slice.offset()).writeInt(Oxm.header(slice.field())).writeShort(slice.bits());
  }

  private static ByteBuf begin(ByteBuf out, int type) {
    return out.writeInt(type << 16);
  }

  private static ByteBuf extension(ByteBuf out, int subtype) {
    return begin(out, EXTENSION).writeInt(NICIRA).writeShort(subtype);
  }

  private static int packed(Slice slice) {
    return slice.offset() << 6 | (slice.bits() - 1);
  }

  private static Slice unpacked(int header, int packed) {
    return Oxm.field(header).slice(packed >>> 6, (packed & 63) + 1);
  }

  /** Reads to the end of the buffer. */
  static List<Action> read(ByteBuf in, int depth) {
    unless(depth <= MAX_DEPTH, "actions are nested too deeply");
    List<Action> actions = new ArrayList<>();
    while (in.isReadable()) {
      int type = in.readUnsignedShort();
      int length = in.readUnsignedShort();
      unless(length >= 8 && length % 8 == 0, "an action has an impossible length");
      actions.add(readBody(type, in.readSlice(length - 4), depth));
    }
    return actions;
  }

  private static Action readBody(int type, ByteBuf in, int depth) {
    return switch (type) {
      case OUTPUT -> new Action.Output(in.readInt());
      case DEC_TTL -> Action.DEC_TTL;
      case PUSH_VLAN -> {
        unless(in.readUnsignedShort() == ETH_TYPE_VLAN, "a tag is not of 802.1Q");
        yield Action.PUSH_VLAN;
      }
      case POP_VLAN -> Action.POP_VLAN;
      case SET_FIELD -> new Action.SetField(Oxm.read(in));
      case COPY_FIELD -> {
        int bits = in.readUnsignedShort();
        int fromOffset = in.readUnsignedShort();
        int toOffset = in.readUnsignedShort();
        Slice from = Oxm.field(in.skipBytes(2).readInt()).slice(fromOffset, bits);
        yield new Action.Move(from, Oxm.field(in.readInt()).slice(toOffset, bits));
      }
      case EXTENSION -> readExtension(in, depth);
      default -> throw new OpenFlowException("unknown action " + type);
    };
  }

  private static Action readExtension(ByteBuf in, int depth) {
    unless(in.readInt() == NICIRA, "an action of an unknown vendor");
    int subtype = in.readUnsignedShort();
    return switch (subtype) {
      case RESUBMIT -> {
        unless(in.readUnsignedShort() == SAME_IN_PORT, "a resubmit names a port");
        yield new Action.Resubmit(in.readUnsignedByte());
      }
      case OUTPUT_FIELD -> {
        int packed = in.readUnsignedShort();
        yield new Action.OutputField(unpacked(in.readInt(), packed));
      }
      case PUSH -> new Action.Push(readStack(in));
      case POP -> new Action.Pop(readStack(in));
      case CONJUNCTION -> {
        int clause = in.readUnsignedByte() + 1;
        int clauses = in.readUnsignedByte();
        yield new Action.Conjunction(in.readInt(), clause, clauses);
      }
      case CT -> readCt(in, depth);
      case CLONE -> new Action.Clone(read(in.skipBytes(6), depth + 1));
      case CT_CLEAR -> Action.CT_CLEAR;
      case NOTE -> new Action.Note(ByteBufUtil.hexDump(in));
      case NAT -> readNat(in);
      case MULTIPATH -> readHash(in);
      case BUNDLE_LOAD -> {
        unless(in.readInt() == 0 && in.readLong() == ONE_PORT, "bundle_load has unknown options");
        int packed = in.readUnsignedShort();
        Slice to = unpacked(in.readInt(), packed);
        yield new Action.LoadIfLive(in.skipBytes(4).readUnsignedShort(), to);
      }
      case CHECK_LENGTH -> {
        int bytes = in.readUnsignedShort();
        int offset = in.readUnsignedShort();
        yield new Action.CheckLength(bytes, Oxm.field(in.readInt()).slice(offset, 1));
      }
      case CONTROLLER -> readController(in);
      default -> throw new OpenFlowException("unknown extension action " + subtype);
    };
  }

  private static Action readHash(ByteBuf in) {
    int fields = in.readUnsignedShort();
    int seed = in.readUnsignedShort();
    int algorithm = in.skipBytes(2).readUnsignedShort();
    int links = in.readUnsignedShort() + 1;
    int argument = in.readInt();
    int packed = in.skipBytes(2).readUnsignedShort();
    var hash = new Action.HashSource(seed, unpacked(in.readInt(), packed));
    unless(
        fields == PLAIN_HASH && algorithm == PLAIN_HASH && argument == 0 && links == hash.links(),
        "multipath has unknown options");
    return hash;
  }

  private static Action readNat(ByteBuf in) {
    int flags = in.skipBytes(2).readUnsignedShort();
    int range = in.readUnsignedShort();
    if (flags == 0 && range == 0) {
      return Action.Nat.KNOWN;
    }
    unless(
        (flags == NAT_SOURCE || flags == NAT_DESTINATION) && range == ONE_ADDRESS,
        "nat has unknown options");
    int address = in.readInt();
    unless(address != 0, "nat has no address");
    return new Action.Nat(flags == NAT_SOURCE, address);
  }

  private static Action readController(ByteBuf in) {
    unless(in.skipBytes(6).readInt() == ID_PROPERTY, "a controller action has unknown options");
    int id = in.readInt() >>> 16;
    int bytes = in.readInt() - NOTE_PROPERTY;
    unless(
        bytes > 0 && (in.readableBytes() - bytes) >>> 3 == 0,
        "a controller action has unknown options");
    return new Action.Controller(id, ByteBufUtil.hexDump(in, in.readerIndex(), bytes));
  }

  private static Slice readStack(ByteBuf in) {
    int offset = in.readUnsignedShort();
    return Oxm.field(in.readInt()).slice(offset, in.readUnsignedShort());
  }

  private static Action readCt(ByteBuf in, int depth) {
    int flags = in.readUnsignedShort();
    int zoneHeader = in.readInt();
    int zone = in.readUnsignedShort();
    int table = in.readUnsignedByte();
    int helper = in.skipBytes(3).readUnsignedShort();
    unless(flags <= (COMMIT | FORCE) && helper == 0, "ct has unknown options");
    boolean commit = (flags & COMMIT) != 0;
    boolean force = (flags & FORCE) != 0;
    List<Action> exec = read(in, depth + 1);
    return zoneHeader == 0
        ? new Action.Ct(commit, force, null, zone, table, exec)
        : new Action.Ct(commit, force, unpacked(zoneHeader, zone), 0, table, exec);
  }
}
