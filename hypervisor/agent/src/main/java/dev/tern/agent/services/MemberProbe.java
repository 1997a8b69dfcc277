package dev.tern.agent.services;

import dev.tern.universal.CheckResults;
import dev.tern.universal.MemberCheck;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One member's check, which is tried in rounds. A guest gets one connection at a time, and nothing
 * that it sends is kept but the start of its answer.
 */
final class MemberProbe {
  /** So many rounds in a row change the result. A first pass counts at once. */
  static final int ROUNDS = 2;

  /** Of an answer. It is read this far so that a server can end in good order. */
  private static final int MOST_BYTES = 16 << 10;

  private static final int MOST_READS = 32;
  private static final int STATUS_BYTES = "HTTP/1.1 200 ".length();
  private static final Pattern SUCCESS = Pattern.compile("HTTP/1[.][01] [23][0-9]{2}[ \\r\\n]");

  private static final Pattern INTERIM = Pattern.compile("HTTP/1[.][01] 1(?!01)[0-9]{2}[ \\r\\n]");

  final MemberCheck check;
  private final InetSocketAddress address;
  private final ByteBuffer status = ByteBuffer.allocate(STATUS_BYTES);
  private @Nullable SocketChannel channel;
  private boolean decided = true;
  private int reads;
  private int bytes;

  /** In an interim answer: how many line ends have come in a row. */
  private int lineEnds;

  private @Nullable Boolean passes;

  /** The rounds in a row that say otherwise. The first may come before the way is open. */
  private int against = -1;

  MemberProbe(MemberCheck check, InetAddress alias) {
    this.check = check;
    address = new InetSocketAddress(alias, check.port());
  }

  /** Empty until it is known. */
  IntStream result() {
    return passes == null ? IntStream.empty() : IntStream.of(CheckResults.of(check.id(), passes));
  }

  /**
   * Ends the last round, which has failed unless it has passed by now, and begins the next.
   *
   * @throws IOException if there is no socket to be had, which is not the member's fault
   */
  void begin(Selector selector) throws IOException {
    end();
    SocketChannel opened = SocketChannel.open(StandardProtocolFamily.INET);
    channel = opened;
    // Closing then leaves the kernel nothing to keep for a guest that is silent.
    opened.setOption(StandardSocketOptions.SO_LINGER, 0);
    opened.setOption(StandardSocketOptions.SO_RCVBUF, MOST_BYTES);
    SelectionKey key =
        opened.configureBlocking(false).register(selector, SelectionKey.OP_CONNECT, this);
    decided = false;
    reads = 0;
    bytes = 0;
    status.clear();
    try {
      if (opened.connect(address)) {
        key.interestOps(SelectionKey.OP_WRITE);
      }
    } catch (IOException _) {
      end();
    }
  }

  void proceed(SelectionKey key, ByteBuffer scratch) {
    var open = (SocketChannel) key.channel();
    try {
      if (key.interestOps() == SelectionKey.OP_READ) {
        read(open, scratch.clear());
      } else if (open.finishConnect()) {
        ask(open, key);
      }
    } catch (IOException _) {
      end();
    }
  }

  private void ask(SocketChannel open, SelectionKey key) throws IOException {
    key.interestOps(SelectionKey.OP_READ);
    if (check.path().isEmpty()) {
      decide(true);
      open.shutdownOutput();
    } else {
      String host = NetUtil.intToIpAddress(check.ip()) + ":" + check.port();
      open.write(
          StandardCharsets.US_ASCII.encode(
              "GET "
                  + check.path()
                  + " HTTP/1.1\r\nHost: "
                  + host
                  + "\r\nUser-Agent: tern-health-check\r\nConnection: close\r\n\r\n"));
    }
  }

  private void read(SocketChannel open, ByteBuffer scratch) throws IOException {
    int count = open.read(scratch);
    bytes += count;
    for (scratch.flip(); scratch.hasRemaining() && !decided; ) {
      take(scratch.get());
    }
    if (count < 0 || bytes >= MOST_BYTES || ++reads == MOST_READS) {
      end();
    }
  }

  private void take(byte next) {
    lineEnds = next == '\n' ? lineEnds + 1 : next == '\r' ? lineEnds : 0;
    if (!status.hasRemaining()) {
      if (lineEnds == 2) {
        status.clear();
      }
    } else if (!status.put(next).hasRemaining()) {
      String start = new String(status.array(), StandardCharsets.ISO_8859_1);
      if (!INTERIM.matcher(start).matches()) {
        decide(SUCCESS.matcher(start).matches());
      }
    }
  }

  void end() {
    decide(false);
    try (SocketChannel _ = channel) {
      channel = null;
    } catch (IOException _) {
      // It is closed all the same.
    }
  }

  private void decide(boolean passed) {
    if (decided) {
      return;
    }
    decided = true;
    if (passed == (passes == null || passes) || ++against == ROUNDS) {
      passes = passed;
      against = 0;
    }
  }
}
