package dev.tern.agent.ovs;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lines that an agent leaves for the next one. */
public final class RestartNotes {
  private static final Logger LOG = LoggerFactory.getLogger(RestartNotes.class);

  private final Path file;
  private Set<String> lines = Set.of();

  public RestartNotes(Path file) {
    this.file = file;
    try {
      lines = Set.copyOf(Files.readAllLines(file));
    } catch (IOException _) {
      // This is the first agent since the machine booted.
    }
  }

  public Set<String> lines() {
    return lines;
  }

  public void keep(Set<String> next) {
    if (!next.equals(lines)) {
      lines = next;
      try {
        Files.move(Files.write(Path.of(file + ".new"), next), file, ATOMIC_MOVE);
      } catch (IOException e) {
        LOG.warn("cannot write {}: {}", file, e.toString());
      }
    }
  }
}
