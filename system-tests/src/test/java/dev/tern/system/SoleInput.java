package dev.tern.system;

import dev.tern.launcher.Ports;
import dev.tern.node.ClusterFile;
import dev.tern.node.Member;
import dev.tern.node.Sha256;
import dev.tern.node.Tuning;
import java.util.List;

/** The cluster that stored data folders belong to: one input controller, with a known token. */
final class SoleInput {
  static final String TOKEN = "the-operator-token";
  static final int PORTS = 3 * Member.PORTS;

  private SoleInput() {}

  static ClusterFile cluster(Ports ports) {
    return new ClusterFile(
        ClusterFile.FORMAT,
        Sha256.hex(TOKEN),
        null,
        false,
        List.of(new Member("input-0", "127.0.0.1", ports.base())),
        List.of(new Member("logical-0", "127.0.0.1", ports.base() + Member.PORTS)),
        List.of(new Member("chassis-0", "127.0.0.1", ports.base() + 2 * Member.PORTS)),
        Tuning.DEFAULTS);
  }
}
