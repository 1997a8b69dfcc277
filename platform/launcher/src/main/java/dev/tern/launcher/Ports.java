package dev.tern.launcher;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A run of free TCP ports below the ephemeral range. Ports come in blocks, and holding the UDP port
 * at a block's start keeps other Tern processes off the block until {@link #close}.
 *
 * <p>A cluster from {@code tern up} outlives its reservation, and its controllers may be down or in
 * other namespaces. Only its switches then show that the ports below theirs are taken. So a run is
 * free only if nothing listens, at any address, in it or that far above it.
 */
public final class Ports implements AutoCloseable {
  private static final int FIRST = 2000;
  private static final int END = 32_768;
  private static final int BLOCK = 200;

  /** The first port serves the status page, and this one is X11's. */
  private static final int REFUSED_BY_BROWSERS = 6000;

  private final int base;
  private final List<DatagramSocket> held = new ArrayList<>();

  private Ports(int base) {
    this.base = base;
  }

  public static Ports reserve(int count) {
    for (int base = FIRST; base + count <= END; base += BLOCK) {
      var ports = new Ports(base);
      if (base != REFUSED_BY_BROWSERS && ports.hold(count)) {
        return ports;
      }
      ports.close();
    }
    throw new IllegalStateException("found no " + count + " free ports in a row below " + END);
  }

  /** Throws, naming the node, unless it could listen on each of its ports. */
  static void requireFree(Node node, int count) {
    for (int port = node.port(); port < node.port() + count; port++) {
      try {
        probe(node.host(), port);
      } catch (IOException e) {
        throw new IllegalStateException(
            "%s cannot listen on %s:%d (%s); free the port, or start a new cluster at another --base-port"
                .formatted(node, node.host(), port, e.getMessage()),
            e);
      }
    }
  }

  private boolean hold(int count) {
    try {
      for (int block = base; block < base + count; block += BLOCK) {
        held.add(new DatagramSocket(block, InetAddress.getLoopbackAddress()));
      }
    } catch (SocketException _) {
      return false;
    }
    int end = Math.min(END, base + count + Layout.CONTROLLER_PORTS);
    return IntStream.range(base, end).allMatch(Ports::free);
  }

  /** It does not listen, which would keep the port's owner from starting at that moment. */
  private static boolean free(int port) {
    try (var socket = new Socket()) {
      socket.setReuseAddress(true);
      socket.bind(new InetSocketAddress(port));
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private static void probe(String host, int port) throws IOException {
    try (var socket = new ServerSocket()) {
      socket.setReuseAddress(true);
      socket.bind(new InetSocketAddress(host, port));
    }
  }

  public int base() {
    return base;
  }

  @Override
  public void close() {
    held.forEach(DatagramSocket::close);
  }
}
