package dev.tern.openflow;

import static dev.tern.openflow.OpenFlowException.unless;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** A message from a switch. None refers to the buffer that it was read from. */
public sealed interface Reply
    permits Reply.Hello,
        Reply.EchoRequest,
        Reply.Echo,
        Reply.Features,
        Reply.Ports,
        Reply.PortStatus,
        Reply.Traffic,
        Reply.Barrier,
        Reply.Bundle,
        Reply.Flows,
        Reply.Edits,
        Reply.Failure,
        Reply.Other,
        PacketIn {
  /** The xid of the request that this answers. */
  int xid();

  /** The switch's first message. */
  record Hello(int xid, boolean speaksOpenFlow15) implements Reply {}

  /** The switch's probe, to be answered with {@link Messages#echoReply}. */
  record EchoRequest(int xid, byte[] payload) implements Reply {}

  record Echo(int xid) implements Reply {}

  /** A switch that {@code hasPorts} keeps counters for them, as a simulated one does not. */
  record Features(int xid, long datapathId, boolean hasPorts) implements Reply {}

  /** A part of the list of ports, after {@link SwitchPort#watchAll}. */
  record Ports(int xid, List<SwitchPort> ports, boolean more) implements Reply {}

  /** A port has come, changed or gone. */
  record PortStatus(int xid, SwitchPort port, boolean gone) implements Reply {}

  /** A part of the answer to {@link PortTraffic#askAll}. */
  record Traffic(int xid, List<PortTraffic> ports) implements Reply {}

  record Barrier(int xid) implements Reply {}

  /** A bundle was opened, committed or discarded. */
  record Bundle(int xid, int bundle, BundleControl done) implements Reply {}

  /**
   * A part of a dump.
   *
   * @param asListed in the switch's own spelling, which costs only a copy
   */
  record Flows(int xid, List<EncodedRule> asListed, boolean more) implements Reply {
    /** Here a rule that was written from a {@link Rule} equals what was written. */
    public List<EncodedRule> rules() {
      return asListed.stream().map(EncodedRule::respelled).toList();
    }
  }

  /**
   * A part of what one flow-mod or bundle changed, in order, after {@link Messages#monitorFlows}.
   * The answer to that request has no events.
   */
  record Edits(int xid, List<FlowEvent> events, boolean more) implements Reply {}

  /**
   * A request failed. A commit that fails gives two: one for the flow-mod at fault, with its xid,
   * and then one for the commit. A bundle that expires gives one with the xid that opened it.
   */
  record Failure(int xid, ErrorCode error) implements Reply {}

  /** A message that a controller may ignore. */
  record Other(int xid, int type) implements Reply {}

  /** No {@link #length} is more. */
  int MOST_BYTES = 1 << 17;

  /**
   * The length of the message at the reader index, or 0 if it has not fully arrived. A connection
   * that is handed packets must go by this, and not by the header.
   *
   * @throws OpenFlowException if no message can have that length
   */
  static int length(ByteBuf in) {
    if (in.readableBytes() < Long.BYTES) {
      return 0;
    }
    int length = PacketIn.trueLength(in);
    return length > in.readableBytes() ? 0 : length;
  }

  /**
   * Reads one whole message, without moving the buffer's reader index.
   *
   * @throws OpenFlowException if it is malformed
   */
  static Reply read(ByteBuf message) {
    return OpenFlowException.decoding(() -> readWhole(message.slice()));
  }

  private static Reply readWhole(ByteBuf in) {
    unless(length(in) == in.writerIndex(), "a message has the wrong length");
    int version = in.readUnsignedByte();
    int type = in.readUnsignedByte();
    int xid = in.skipBytes(Short.BYTES).readInt();
    unless(version == Messages.VERSION || type <= Messages.ERROR, "a message is not OpenFlow 1.5");
    return switch (type) {
      case Messages.BARRIER_REPLY -> new Barrier(xid);
      case Messages.BUNDLE_CONTROL ->
          new Bundle(xid, in.readInt(), BundleControl.answeredBy(in.readUnsignedShort()));
      case Messages.ECHO_REPLY -> new Echo(xid);
      case Messages.ECHO_REQUEST -> new EchoRequest(xid, ByteBufUtil.getBytes(in));
      case Messages.ERROR ->
          new Failure(xid, new ErrorCode(in.readUnsignedShort(), in.readUnsignedShort()));
      case Messages.HELLO -> new Hello(xid, offersOurVersion(version, in));
      case Messages.FEATURES_REPLY ->
          new Features(xid, in.readLong(), (in.skipBytes(8).readInt() & SwitchPort.COUNTERS) != 0);
      case SwitchPort.STATUS -> SwitchPort.readStatus(xid, in);
      case PacketIn.EXTENSION -> PacketIn.read(xid, in);
      case Messages.MULTIPART_REPLY -> readPart(xid, in);
      default -> new Other(xid, type);
    };
  }

  private static boolean offersOurVersion(int highest, ByteBuf elements) {
    while (elements.isReadable()) {
      int type = elements.readUnsignedShort();
      int length = elements.readUnsignedShort();
      if (type == Messages.VERSION_BITMAP) {
        return (elements.readInt() >>> Messages.VERSION & 1) != 0;
      }
      elements.skipBytes(((length + 7) & ~7) - 4);
    }
    return highest >= Messages.VERSION;
  }

  private static Reply readPart(int xid, ByteBuf in) {
    int kind = in.readUnsignedShort();
    boolean more = (in.readUnsignedShort() & 1) != 0;
    in.skipBytes(4);
    return switch (kind) {
      case Messages.FLOW_DESCRIPTIONS -> new Flows(xid, ListedRules.all(in), more);
      case Messages.FLOW_MONITOR -> new Edits(xid, readAll(in, FlowEvent::read), more);
      case SwitchPort.DESCRIPTIONS -> new Ports(xid, readAll(in, SwitchPort::read), more);
      case PortTraffic.STATISTICS -> new Traffic(xid, readAll(in, PortTraffic::read));
      default -> new Other(xid, Messages.MULTIPART_REPLY);
    };
  }

  private static <T> List<T> readAll(ByteBuf in, Function<ByteBuf, T> readOne) {
    List<T> all = new ArrayList<>();
    while (in.isReadable()) {
      all.add(readOne.apply(in));
    }
    return all;
  }
}
