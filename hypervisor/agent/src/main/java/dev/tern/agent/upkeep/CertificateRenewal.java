package dev.tern.agent.upkeep;

import dev.tern.agent.ovs.Bridge;
import dev.tern.agent.ovs.LocalSwitch;
import dev.tern.agent.ovs.Program;
import dev.tern.node.Tls;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Has Open vSwitch take up a renewed certificate. It reloads the pair only if it sees both files
 * change at once, and looks at the key first. The files may be read-only, so it is their paths that
 * change: each gains or loses a {@code ./} before its name.
 */
final class CertificateRenewal implements Upkeep.Chore {
  private final LocalSwitch ovs;
  private List<Object> seen = List.of();
  private @Nullable String trouble;

  CertificateRenewal(LocalSwitch ovs) {
    this.ovs = ovs;
  }

  @Override
  public @Nullable String tend(Bridge bridge) throws IOException {
    Tls keys = bridge.keys();
    if (keys == null) {
      return null;
    }
    List<Object> now = changeTimes(keys);
    if (!now.equals(seen)) {
      if (arePair(keys)) {
        ovs.setKeyPair(respelled(keys.key()), respelled(keys.certificate()));
        trouble = null;
      } else {
        trouble =
            "its key and certificate are no pair, so it shows the old one: "
                + keys.certificate().normalize();
      }
      seen = now;
    }
    return trouble;
  }

  private static Path respelled(Path file) {
    Path marked = file.resolveSibling(".").resolve(file.getFileName());
    Path folder = file.getParent();
    return folder != null && folder.endsWith(".")
        ? folder.resolveSibling(file.getFileName())
        : marked;
  }

  private static List<Object> changeTimes(Tls keys) throws IOException {
    return List.of(
        Files.getAttribute(keys.key(), "unix:ctime"),
        Files.getAttribute(keys.certificate(), "unix:ctime"));
  }

  private static boolean arePair(Tls keys) throws IOException {
    return Program.run(List.of("openssl", "pkey", "-pubout", "-in", keys.key().toString()))
        .equals(
            Program.run(
                List.of(
                    "openssl", "x509", "-noout", "-pubkey", "-in", keys.certificate().toString())));
  }
}
