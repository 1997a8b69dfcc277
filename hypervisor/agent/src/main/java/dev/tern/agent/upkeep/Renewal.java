package dev.tern.agent.upkeep;

import dev.tern.agent.ovs.Bridge;
import dev.tern.agent.ovs.Program;
import dev.tern.node.Tls;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Has Open vSwitch take up a renewed certificate. It reloads the pair only if it sees both files
 * change at once, and looks at the key first.
 */
final class Renewal implements Upkeep.Chore {
  private List<Object> seen = List.of();
  private @Nullable String trouble;

  @Override
  public @Nullable String tend(Bridge bridge) throws IOException {
    Tls keys = bridge.keys();
    if (keys == null) {
      return null;
    }
    List<Object> now = changeTimes(keys);
    if (!now.equals(seen)) {
      if (arePair(keys)) {
        Files.setLastModifiedTime(keys.certificate(), FileTime.from(Instant.now()));
        Files.setLastModifiedTime(keys.key(), FileTime.from(Instant.now()));
        now = changeTimes(keys);
        trouble = null;
      } else {
        trouble =
            "its key and certificate are no pair, so it shows the old one: " + keys.certificate();
      }
      seen = now;
    }
    return trouble;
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
