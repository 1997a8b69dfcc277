package dev.tern.agent.handover;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import dev.tern.agent.ovs.Linux;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A socket to the kernel's tracker, for one thread. Open vSwitch has no way to add an entry. */
final class Netlink implements TrackedConnections, AutoCloseable {
  private static final int AF_NETLINK = 16;
  private static final int RAW_AND_CLOSED_ON_EXEC = 3 | 0x8_0000;
  private static final int NETFILTER = 12;
  private static final int SOL_SOCKET = 1;
  private static final int SO_RCVBUFFORCE = 33;
  private static final int MSG_DONTWAIT = 0x40;
  private static final int NEW_AND_UPDATED = 1 | 2;
  private static final int QUEUE_BYTES = 8 << 20;

  private static final int HEADER_BYTES = 16;
  private static final int ERROR = 2;
  private static final int DONE = 3;
  private static final int NEW = 0x100;
  private static final int GET = 0x101;
  private static final int DELETE = 0x102;
  private static final int REQUEST = 1;
  private static final int ACKNOWLEDGE = 4;
  private static final int DUMP = 0x300;
  private static final int ONLY_IF_NEW = 0x600;

  private static final int ENOENT = 2;
  private static final int EAGAIN = 11;
  private static final int EEXIST = 17;
  private static final int ENOBUFS = 105;

  /** So that a busy host's events cannot keep the thread from its other work. */
  private static final int EVENTS_AT_ONCE = 10_000;

  private final Linux.Descriptor socket =
      Linux.SOCKET.open(AF_NETLINK, RAW_AND_CLOSED_ON_EXEC, NETFILTER);
  private final Arena arena = Arena.ofConfined();
  private final MemorySegment buffer = arena.allocate(1 << 15);

  Netlink() throws IOException {}

  /** From now on it hears of the host's new and changed entries, and serves only for that. */
  void listen() throws IOException {
    long size = arena.allocateFrom(JAVA_INT, QUEUE_BYTES).address();
    Linux.SETSOCKOPT.call(socket.number(), SOL_SOCKET, SO_RCVBUFFORCE, size, Integer.BYTES);
    MemorySegment address = arena.allocateFrom(JAVA_INT, AF_NETLINK, 0, NEW_AND_UPDATED);
    Linux.BIND.call(socket.number(), address.address(), address.byteSize());
  }

  /** Hands out what it has heard. Returns false if the kernel has dropped some. */
  boolean heard(Consumer<TrackedConnection> each) throws IOException {
    try {
      for (int i = 0; i < EVENTS_AT_ONCE; i++) {
        var _ = receive(MSG_DONTWAIT, each);
      }
      return true;
    } catch (Linux.Refusal e) {
      if (e.errno() != EAGAIN && e.errno() != ENOBUFS) {
        throw e;
      }
      return e.errno() == EAGAIN;
    }
  }

  /** Before 6.8, Linux lists every zone. */
  @Override
  public void forEach(int zone, Consumer<TrackedConnection> each) throws IOException {
    ask(
        GET,
        DUMP,
        TrackedConnection.all(zone),
        found -> {
          if (found.zone() == zone) {
            each.accept(found);
          }
        });
  }

  @Override
  public @Nullable TrackedConnection current(TrackedConnection named) throws IOException {
    List<TrackedConnection> found = new ArrayList<>();
    return unless(ENOENT, GET, 0, named.name(named.zone()), found::add) ? found.getFirst() : null;
  }

  @Override
  public boolean add(TrackedConnection connection, int zone) throws IOException {
    return unless(EEXIST, NEW, ONLY_IF_NEW, connection.whole(zone), _ -> {});
  }

  @Override
  public void remove(TrackedConnection connection, int zone) throws IOException {
    var _ = unless(ENOENT, DELETE, 0, connection.name(zone), _ -> {});
  }

  private boolean unless(
      int errno, int type, int flags, ByteBuf body, Consumer<TrackedConnection> each)
      throws IOException {
    try {
      ask(type, flags | ACKNOWLEDGE, body, each);
      return true;
    } catch (Linux.Refusal e) {
      if (e.errno() != errno) {
        throw e;
      }
      return false;
    }
  }

  private void ask(int type, int flags, ByteBuf body, Consumer<TrackedConnection> each)
      throws IOException {
    ByteBuf message = Unpooled.buffer().writeIntLE(HEADER_BYTES + body.readableBytes());
    message.writeShortLE(type).writeShortLE(REQUEST | flags).writeLong(0).writeBytes(body);
    buffer.copyFrom(MemorySegment.ofArray(ByteBufUtil.getBytes(message)));
    Linux.SENDTO.call(socket.number(), buffer.address(), message.readableBytes());
    boolean more = true;
    while (more) {
      more = receive(0, each);
    }
  }

  /** Returns false once an answer has ended. */
  private boolean receive(int flags, Consumer<TrackedConnection> each) throws IOException {
    long bytes = Linux.RECVFROM.call(socket.number(), buffer.address(), buffer.byteSize(), flags);
    ByteBuf in = Unpooled.wrappedBuffer(buffer.asSlice(0, bytes).toArray(JAVA_BYTE));
    while (in.isReadable()) {
      ByteBuf message = in.readSlice(in.getIntLE(in.readerIndex()));
      int type = message.getUnsignedShortLE(Integer.BYTES);
      message.skipBytes(HEADER_BYTES);
      if (type == ERROR || type == DONE) {
        int errno = -message.readIntLE();
        if (errno != 0) {
          throw new Linux.Refusal("a request to the tracker", errno);
        }
        return false;
      }
      each.accept(new TrackedConnection(message));
    }
    return true;
  }

  @Override
  public void close() throws IOException {
    try (arena) {
      socket.close();
    }
  }
}
