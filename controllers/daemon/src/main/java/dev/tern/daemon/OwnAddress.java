package dev.tern.daemon;

import dev.tern.node.ClusterFile;
import dev.tern.node.Member;
import java.io.IOException;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The address that a controller listens on, which must be the one at which the others look. */
final class OwnAddress {
  private static final Logger LOG = LoggerFactory.getLogger(OwnAddress.class);

  /** Gives a host's addresses, the one to use first. */
  interface Names {
    InetAddress[] find(String host) throws UnknownHostException;
  }

  private final Member self;
  private final Names names;
  private final InetAddress listening;
  private boolean warned;

  /** Refuses a host that stands for loopback here, if the cluster has other machines. */
  OwnAddress(ClusterFile cluster, Member self, Names names) {
    this.self = self;
    this.names = names;
    this.listening =
        find(self.host()).stream()
            .findFirst()
            .orElseThrow(
                () -> new IllegalArgumentException("cannot find the host '" + self.host() + "'"));
    if (listening.isLoopbackAddress()) {
      for (Member other : cluster.members()) {
        if (find(other.host()).stream().anyMatch(address -> !address.isLoopbackAddress())) {
          throw new IllegalArgumentException(
              ("%s is %s on this machine, a loopback address that %s on %s cannot reach; give the"
                      + " machine's real address in /etc/hosts, or in the cluster file")
                  .formatted(self.host(), listening.getHostAddress(), other.name(), other.host()));
        }
      }
    }
  }

  /**
   * Why the process should end, if its name has moved to another address of this machine: a restart
   * will listen there. A move elsewhere is only logged, since a wrong answer from a name server
   * must not stop a cluster whose links are up.
   */
  Optional<String> moved() throws IOException {
    List<InetAddress> now = find(self.host());
    if (now.isEmpty() || now.contains(listening)) {
      warned = false;
      return Optional.empty();
    }
    InetAddress next = now.getFirst();
    String move =
        "%s listens on %s, but %s has moved to %s"
            .formatted(self.name(), listening.getHostAddress(), self.host(), next.getHostAddress());
    // A look-up whose IPv4 half has failed gives the IPv6 half alone.
    boolean halfAnswer = listening instanceof Inet4Address && !(next instanceof Inet4Address);
    if (!halfAnswer
        && (next.isLoopbackAddress()
            ? listening.isLoopbackAddress()
            : NetworkInterface.getByInetAddress(next) != null)) {
      return Optional.of(move + "; start it again");
    }
    if (!warned) {
      warned = true;
      LOG.error("{}, so no new link can reach it", move);
    }
    return Optional.empty();
  }

  /** Those of the family that everyone dials, which is IPv4 if the host has both. */
  private List<InetAddress> find(String host) {
    try {
      InetAddress[] all = names.find(host);
      return Stream.of(all).filter(all[0].getClass()::isInstance).toList();
    } catch (UnknownHostException _) {
      return List.of();
    }
  }
}
