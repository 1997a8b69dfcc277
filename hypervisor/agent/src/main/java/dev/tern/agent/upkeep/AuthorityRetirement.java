package dev.tern.agent.upkeep;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.tern.agent.ovs.Bridge;
import dev.tern.agent.ovs.LocalSwitch;
import dev.tern.node.Tls;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends the bridge's connections when it stops trusting an authority, since Open vSwitch checks a
 * certificate only at the handshake. Those that it trusted are kept in a file, for the next agent.
 */
final class AuthorityRetirement implements Upkeep.Chore {
  private static final Logger LOG = LoggerFactory.getLogger(AuthorityRetirement.class);
  private static final Pattern CERTIFICATE = Pattern.compile("BEGIN CERTIFICATE-----([^-]*)");

  private final LocalSwitch ovs;

  AuthorityRetirement(LocalSwitch ovs) {
    this.ovs = ovs;
  }

  @Override
  public @Nullable String tend(Bridge bridge) throws IOException {
    Tls keys = bridge.keys();
    if (keys == null) {
      return null;
    }
    List<String> trusted =
        CERTIFICATE
            .matcher(Files.readString(keys.authority(), ISO_8859_1))
            .results()
            .map(found -> found.group(1).replaceAll("\\s", ""))
            .toList();
    Path file = ovs.ownFile("authorities");
    List<String> before = Files.exists(file) ? Files.readAllLines(file) : List.of();
    if (!trusted.containsAll(before)) {
      LOG.info("an authority has left {}, so controllers must connect again", keys.authority());
      ovs.control("bridge/reconnect", List.of(ovs.bridge()));
    }
    if (!trusted.equals(before)) {
      Files.write(file, trusted);
    }
    return null;
  }
}
