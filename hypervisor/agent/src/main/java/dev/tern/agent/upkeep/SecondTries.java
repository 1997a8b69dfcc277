package dev.tern.agent.upkeep;

import static java.net.StandardSocketOptions.SO_REUSEADDR;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tern.agent.ovs.Bridge;
import dev.tern.agent.ovs.LocalSwitch;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.SocketChannel;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Has Open vSwitch try again to open a listener or the tunnel, which it does only when a setting or
 * a device changes. At a boot it may start before the host has its address.
 */
final class SecondTries implements Upkeep.Chore {
  private static final Pattern LISTENER = Pattern.compile("p(?:tcp|ssl):([1-9]\\d{0,4})(?::(.+))?");

  /** Each try is news, which starts the next turn at once. */
  private static final long APART_NANOS = SECONDS.toNanos(2);

  private final LocalSwitch ovs;
  private long dueAt = System.nanoTime();

  SecondTries(LocalSwitch ovs) {
    this.ovs = ovs;
  }

  @Override
  public @Nullable String tend(Bridge bridge) throws IOException {
    long now = System.nanoTime();
    if (now - dueAt >= 0
        && (lacksTunnel(bridge) || bridge.controllers().stream().anyMatch(SecondTries::vacant))) {
      dueAt = now + APART_NANOS;
      ovs.vsctl(List.of("set", "bridge", ovs.bridge(), "other_config:tern-retried=" + now));
    }
    return null;
  }

  private static boolean lacksTunnel(Bridge bridge) {
    return bridge.interfaces().stream()
        .anyMatch(row -> row.type().equals("geneve") && row.ofport() < 0);
  }

  /**
   * Whether the host has a listener's address, and nothing listens there. A socket that is only
   * bound does not keep the switch from listening.
   */
  private static boolean vacant(String target) {
    Matcher listener = LISTENER.matcher(target);
    if (!listener.matches()) {
      return false;
    }
    try (var probe = SocketChannel.open()) {
      InetAddress host =
          listener.group(2) == null ? null : InetAddress.ofLiteral(listener.group(2));
      probe.setOption(SO_REUSEADDR, true);
      probe.bind(new InetSocketAddress(host, Integer.parseInt(listener.group(1))));
      return true;
    } catch (IOException | IllegalArgumentException _) {
      return false;
    }
  }
}
