package dev.tern.stream;

import dev.tern.node.Endpoint;
import dev.tern.node.Link;
import dev.tern.node.ProtocolException;
import dev.tern.node.Shard;
import dev.tern.node.Shards;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.util.List;

/** The frames of a group stream, and their bytes. */
public sealed interface Message {
  /** The wire format. A receiver names it in each request, and a sender refuses any other. */
  int FORMAT = 2;

  /** The same, with chassis shards. Input controllers are never asked in it. */
  int FORMAT_WITH_SWITCHES = 4;

  long ANY_GROUP = Long.MAX_VALUE;

  /** What a receiver asks for. Its first frame on a link is one of these. */
  sealed interface Request extends Message {
    Feed feed();
  }

  /** Receiver to sender: send every group of the lane after this position, and keep sending. */
  record Subscribe(Feed feed, Lane lane, Position after) implements Request {}

  /**
   * Receiver to sender: send one snapshot.
   *
   * @param notAfter the newest group at which it may stand, or {@link #ANY_GROUP}
   */
  record SnapshotRequest(Feed feed, long notAfter) implements Request {}

  /** Sender to receiver: it has no snapshot as old as was asked for, and this is its oldest. */
  record Oldest(long group) implements Message {}

  /** Receiver to a sender that is {@link Verdict#LATE}: no other serves it, so do go back. */
  record Rewind() implements Message {}

  /** Sender to receiver: whether it can serve the last request, and the newest group it has. */
  record Answer(Verdict verdict, long head) implements Message {}

  /** Some records of a group or snapshot. A record is known by its group and sequence number. */
  record Records(
      boolean snapshot, long cluster, long group, int firstSequence, List<byte[]> records)
      implements Message {}

  /**
   * Closes a group or snapshot.
   *
   * @param after the stream has no record in the groups between this one and the marker's
   */
  record Marker(boolean snapshot, Position position, long after, int count, long digest)
      implements Message {}

  /**
   * Sender to receiver: which shards of the middle layer had anything to do. It stands in for the
   * markers of the others, so an idle shard holds up no group.
   *
   * @param shard the one that it was sent to, and that passes it on
   * @param lastGroups for each shard, a group after which it has no record up to the position
   */
  record Activity(int shard, Position position, long[] lastGroups) implements Message {}

  /**
   * Receiver to a sender from which an {@link Activity} has come: whether another sender serves it
   * well, so that this one may send several groups at a time.
   */
  record Relax(boolean relaxed) implements Message {}

  /** Sender to receiver: who the stream's senders are now. */
  record Senders(List<Sender> senders) implements Message {}

  /** One of them. */
  record Sender(String name, Endpoint endpoint) {
    void write(ByteBuf out) {
      Wire.writeString(out, name);
      endpoint.write(out);
    }

    static Sender read(ByteBuf in) {
      return new Sender(Wire.readString(in), Endpoint.read(in));
    }
  }

  enum Verdict {
    ACCEPTED,
    /** The sender has not loaded yet. */
    COLD,
    /** The sender's history starts after the receiver's position. */
    TOO_OLD,
    /** The same, but only because it has just loaded, and it would load again from there. */
    LATE,
    OTHER_CLUSTER,
    /** The sender has another chain at the receiver's group. */
    FORKED
  }

  /** Appends this message as one frame. */
  default ByteBuf writeTo(ByteBuf out) {
    return switch (this) {
      case Subscribe m ->
          Wire.frame(
              out,
              m.lane == Lane.PROMPT ? 1 : 6,
              _ -> writePosition(writeRequest(out, m.feed), m.after));
      case SnapshotRequest m when m.notAfter == ANY_GROUP ->
          Wire.frame(out, 2, _ -> writeRequest(out, m.feed));
      case SnapshotRequest m ->
          Wire.frame(out, 10, _ -> writeRequest(out, m.feed).writeLong(m.notAfter));
      case Oldest m -> Wire.frame(out, 11, _ -> out.writeLong(m.group));
      case Rewind _ -> Wire.frame(out, 12, _ -> {});
      case Answer m ->
          Wire.frame(out, 3, _ -> out.writeByte(m.verdict.name().charAt(0)).writeLong(m.head));
      case Records m ->
          Wire.frame(
              out,
              4,
              _ -> {
                out.writeBoolean(m.snapshot).writeLong(m.cluster).writeLong(m.group);
                Wire.writeVarLong(out, m.firstSequence);
                Wire.writeList(out, m.records, Wire::writeBytes);
              });
      case Activity m -> Wire.frame(out, 7, _ -> writeActivity(out, m));
      case Relax m -> Wire.frame(out, 8, _ -> out.writeBoolean(m.relaxed));
      case Senders m ->
          Wire.frame(out, 9, _ -> Wire.writeList(out, m.senders, (to, each) -> each.write(to)));
      case Marker m ->
          Wire.frame(
              out,
              5,
              _ -> {
                writePosition(out.writeBoolean(m.snapshot), m.position).writeLong(m.after);
                Wire.writeVarLong(out, m.count);
                out.writeLong(m.digest);
              });
    };
  }

  default void sendOn(Link link) {
    link.send(writeTo(link.buffer(64)));
  }

  /** Reads a frame from its type byte on. */
  static Message read(ByteBuf in) {
    int type = in.readByte();
    Message message =
        switch (type) {
          case 1 -> new Subscribe(readRequest(in), Lane.PROMPT, readPosition(in));
          case 2 -> new SnapshotRequest(readRequest(in), ANY_GROUP);
          case 3 -> new Answer(readVerdict(in), in.readLong());
          case 4 ->
              new Records(
                  in.readBoolean(),
                  in.readLong(),
                  in.readLong(),
                  Wire.readVarInt(in),
                  Wire.readList(in, Wire::readBytes));
          case 5 ->
              new Marker(
                  in.readBoolean(),
                  readPosition(in),
                  in.readLong(),
                  Wire.readVarInt(in),
                  in.readLong());
          case 6 -> new Subscribe(readRequest(in), Lane.BULK, readPosition(in));
          case 7 -> readActivity(in);
          case 8 -> new Relax(in.readBoolean());
          case 9 -> new Senders(Wire.readList(in, Sender::read));
          case 10 -> new SnapshotRequest(readRequest(in), in.readLong());
          case 11 -> new Oldest(in.readLong());
          case 12 -> new Rewind();
          default -> throw new ProtocolException("unknown stream frame " + type);
        };
    if (in.isReadable()) {
      throw new ProtocolException("bytes follow stream frame " + type);
    }
    return message;
  }

  private static void writeActivity(ByteBuf out, Activity activity) {
    Wire.writeVarLong(out, activity.shard);
    Wire.writeVarLong(writePosition(out, activity.position), activity.lastGroups.length);
    for (long last : activity.lastGroups) {
      Wire.writeVarLong(out, activity.position.group() - last);
    }
  }

  private static Activity readActivity(ByteBuf in) {
    var activity =
        new Activity(Wire.readVarInt(in), readPosition(in), new long[Wire.readCount(in)]);
    for (int shard = 0; shard < activity.lastGroups.length; shard++) {
      activity.lastGroups[shard] = activity.position.group() - Wire.readVarLong(in);
    }
    return activity;
  }

  private static Verdict readVerdict(ByteBuf in) {
    int initial = in.readByte();
    for (Verdict verdict : Verdict.values()) {
      if (verdict.name().charAt(0) == initial) {
        return verdict;
      }
    }
    throw new ProtocolException("unknown verdict " + initial);
  }

  private static ByteBuf writeRequest(ByteBuf out, Feed feed) {
    boolean withSwitches = !feed.switches().isEmpty();
    out.writeByte(withSwitches ? FORMAT_WITH_SWITCHES : FORMAT);
    out.writeShort(feed.tenants().index()).writeShort(feed.tenants().count());
    out.writeInt(feed.version());
    if (withSwitches) {
      feed.switches().write(out);
    }
    return out;
  }

  private static Feed readRequest(ByteBuf in) {
    int format = in.readByte();
    if (format != FORMAT && format != FORMAT_WITH_SWITCHES) {
      throw new ProtocolException("stream format " + format + " was asked for; this is " + FORMAT);
    }
    var tenants = new Shard(in.readUnsignedShort(), in.readUnsignedShort());
    int version = in.readInt();

    return new Feed(
        version, tenants, format == FORMAT_WITH_SWITCHES ? Shards.read(in) : Shards.NONE);
  }

  private static ByteBuf writePosition(ByteBuf out, Position position) {
    return out.writeLong(position.cluster())
        .writeLong(position.group())
        .writeLong(position.chain());
  }

  private static Position readPosition(ByteBuf in) {
    return new Position(in.readLong(), in.readLong(), in.readLong());
  }
}
