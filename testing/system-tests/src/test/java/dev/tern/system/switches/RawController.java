package dev.tern.system.switches;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.launcher.Node;
import dev.tern.launcher.Waiting;
import dev.tern.openflow.BundleControl;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.FlowCommand;
import dev.tern.openflow.Match;
import dev.tern.openflow.Messages;
import dev.tern.openflow.Reply;
import dev.tern.openflow.Rule;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Sends a switch exactly the messages that a test asks for, and keeps every answer. */
final class RawController implements AutoCloseable {
  static final int BUNDLE = 7;
  private static final int BARRIER_XID = -2;

  private final Socket socket;
  private final DataInputStream in;
  private final ByteBuf queued = Unpooled.buffer();
  private final List<Reply> transcript = new ArrayList<>();
  private int xid;

  RawController(Node node) throws IOException {
    socket = dial(node);
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(60_000);
    in = new DataInputStream(socket.getInputStream());
    Messages.hello(queued);
    assertThat(sync()).singleElement().extracting("speaksOpenFlow15").isEqualTo(true);
    transcript.clear();
  }

  private static Socket dial(Node node) {
    var connected = new ArrayList<Socket>();
    Waiting.until(
        Duration.ofSeconds(60),
        () -> {
          try {
            return connected.add(new Socket(node.host(), node.port()));
          } catch (IOException _) {
            return false;
          }
        });
    assertThat(connected).as(node + " listens").isNotEmpty();
    return connected.getFirst();
  }

  RawController bundle(BundleControl request) {
    Messages.bundleControl(queued, ++xid, BUNDLE, request);
    return this;
  }

  RawController bundled(FlowCommand command, EncodedRule rule) {
    Messages.bundleAdd(queued, ++xid, BUNDLE, command, rule);
    return this;
  }

  /** Adds to the bundle a deletion of the table's rules whose cookies match. */
  RawController deleteByMask(int table, long cookie, long mask) {
    return deleteByMask(Rule.of(table, 0, Match.ANY).encode(), cookie, mask);
  }

  RawController deleteByMask(EncodedRule within, long cookie, long mask) {
    int cookieAt = queued.writerIndex() + 24;
    bundled(FlowCommand.DELETE, within);
    queued.setLong(cookieAt, cookie).setLong(cookieAt + Long.BYTES, mask);
    return this;
  }

  RawController alone(FlowCommand command, EncodedRule rule) {
    Messages.flowMod(queued, ++xid, command, rule);
    return this;
  }

  RawController monitor(boolean on) {
    Messages.monitorFlows(queued, ++xid, on);
    return this;
  }

  RawController raw(byte[] message) {
    queued.writeBytes(message);
    return this;
  }

  void flush() throws IOException {
    queued.readBytes(socket.getOutputStream(), queued.readableBytes()).clear();
  }

  /** Sends what is queued and a barrier, and returns what came before the barrier's answer. */
  List<Reply> sync() throws IOException {
    Messages.barrier(queued, BARRIER_XID);
    flush();
    var replies = new ArrayList<Reply>();
    for (Reply reply = next(); !reply.equals(new Reply.Barrier(BARRIER_XID)); reply = next()) {
      replies.add(reply);
    }
    return replies;
  }

  /** Waits for the next message that a controller would not ignore. */
  Reply next() throws IOException {
    int start = in.readInt();
    byte[] message = ByteBuffer.allocate(start & 0xffff).putInt(start).array();
    in.readFully(message, 4, message.length - 4);
    Reply reply = Reply.read(Unpooled.wrappedBuffer(message));
    if (reply instanceof Reply.Other) {
      return next();
    }
    if (!(reply instanceof Reply.Flows)) {
      transcript.add(reply);
    }
    return reply;
  }

  /** Every answer so far, but for dumps. */
  List<Reply> transcript() {
    return transcript;
  }

  Set<EncodedRule> table() throws IOException {
    return table(0, 0);
  }

  /** The rules with these bits of a cookie. */
  Set<EncodedRule> table(long cookie, long mask) throws IOException {
    Messages.dumpFlows(queued, ++xid, Messages.ALL_TABLES, cookie, mask, Match.ANY);
    var rules = new HashSet<EncodedRule>();
    for (Reply reply : sync()) {
      if (reply instanceof Reply.Flows flows) {
        rules.addAll(flows.rules());
      }
    }
    return rules;
  }

  /** Deletes each rule that a dump shows, by the key that the dump gave. */
  void clear() throws IOException {
    bundle(BundleControl.OPEN);
    Set<EncodedRule> rules = table();
    rules.forEach(rule -> bundled(FlowCommand.DELETE_STRICT, rule));
    assertThat(bundle(BundleControl.COMMIT).table()).isEmpty();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
