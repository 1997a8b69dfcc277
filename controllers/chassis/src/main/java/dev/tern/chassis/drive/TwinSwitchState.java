package dev.tern.chassis.drive;

import io.netty.buffer.ByteBuf;
import java.util.List;

/**
 * What a replica tells its twin of one switch.
 *
 * @param monitor names one unbroken run of a flow monitor, for the last two kinds
 * @param since a group that the switch had not passed when that run began, or {@link #UNKNOWN}
 */
public record TwinSwitchState(Kind kind, int monitor, long since) {
  static final long UNKNOWN = Long.MAX_VALUE;

  /** How far the replica answers for the switch. */
  public enum Kind {
    /** It does not drive the switch, or has no means to move it forward. */
    NONE,
    /** It drives the switch, which owes it an answer and has been silent for a while. */
    STALLED,
    /** It drives the switch, and has yet to watch, check or repair the table. */
    SERVES,
    /** It drives the switch under this monitor, and the table may be written to as it is. */
    VOUCHES,
    /** It has stopped driving, and the table was right when the twin's monitor began. */
    HANDED_OVER
  }

  private static final List<Kind> KINDS = List.of(Kind.values());

  public static final TwinSwitchState NONE = new TwinSwitchState(Kind.NONE, 0, UNKNOWN);
  static final TwinSwitchState STALLED = new TwinSwitchState(Kind.STALLED, 0, UNKNOWN);
  static final TwinSwitchState SERVES = new TwinSwitchState(Kind.SERVES, 0, UNKNOWN);

  public boolean drives() {
    return kind != Kind.NONE && kind != Kind.HANDED_OVER;
  }

  public boolean serves() {
    return kind == Kind.SERVES || kind == Kind.VOUCHES;
  }

  boolean vouches() {
    return kind == Kind.VOUCHES;
  }

  public void write(ByteBuf out) {
    out.writeByte(KINDS.indexOf(kind)).writeInt(monitor).writeLong(since);
  }

  public static TwinSwitchState read(ByteBuf in) {
    return new TwinSwitchState(KINDS.get(in.readByte()), in.readInt(), in.readLong());
  }
}
