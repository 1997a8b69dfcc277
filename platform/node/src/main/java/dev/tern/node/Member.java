package dev.tern.node;

import io.netty.buffer.ByteBuf;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One controller in the cluster file. It uses {@link #PORTS} ports, from {@code port} up.
 *
 * @param zone as the file gives it; see {@link #zoneOrHost}
 */
public record Member(String name, String host, int port, @Nullable String zone) {
  public static final int PORTS = 4;

  public Member {
    // A cluster file may lack the host, and then says so itself.
    host = Endpoint.plainHost(Objects.requireNonNullElse(host, ""));
  }

  public Member(String name, String host, int port) {
    this(name, host, port, null);
  }

  /** What it fails together with. */
  public String zoneOrHost() {
    return zone == null ? host : zone;
  }

  /** Writes its name and address, and not its zone. */
  public void write(ByteBuf out) {
    Wire.writeString(out, name);
    Wire.writeString(out, host);
    out.writeShort(port);
  }

  public static Member read(ByteBuf in) {
    return new Member(Wire.readString(in), Wire.readString(in), in.readUnsignedShort());
  }

  /** What a controller listens for. */
  public enum Service {
    /** Every controller: metrics and health, and on input controllers the API. */
    HTTP(0),
    /** Input controllers: groups for logical controllers. */
    GROUPS(1),
    /** Input controllers: reports and questions from chassis controllers. */
    CONFIRMATIONS(2),
    /** Input controllers: the log, forwarded changes and the restart gate. */
    RAFT(3),
    /** Logical and chassis controllers: the shards of which this node is the first replica. */
    FIRST_REPLICA(1),
    /** Logical controllers: the shards of which this node is the second replica. */
    SECOND_REPLICA(2),
    /** Logical and chassis controllers: receipts from input controllers. */
    RECEIPTS(3);

    final int offset;

    Service(int offset) {
      this.offset = offset;
    }
  }
}
