package dev.tern.cli.parts;

import dev.tern.node.Json;
import dev.tern.node.Sha256;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * What a command that stopped knew of its {@link OwnRevisions}. Neither the file nor the cluster
 * can tell it later, so it waits in the user's cache, under the key that goes on. Without it, the
 * next command is refused for those resources, and loses nothing.
 *
 * @param atStart the resources as they were before the first part
 * @param own the revisions that the parts gave out
 * @param inDoubt what was sent for operations that may have been saved, by their digests
 */
public record PartNotes(List<JsonNode> atStart, Set<Long> own, Map<String, ObjectNode> inDoubt) {
  public static final PartNotes NONE = new PartNotes(List.of(), Set.of(), Map.of());

  public static PartNotes leftFor(PartKey key) {
    Path file = file(key);
    return Files.exists(file) ? Json.MAPPER.readValue(file, PartNotes.class) : NONE;
  }

  public void leaveFor(PartKey key) throws IOException {
    Path draft = Files.createTempFile(Files.createDirectories(folder()), "draft", "");
    Files.write(draft, Json.MAPPER.writeValueAsBytes(this));
    Files.move(draft, file(key), StandardCopyOption.ATOMIC_MOVE);
  }

  public static void forget(PartKey key) throws IOException {
    Files.deleteIfExists(file(key));
  }

  private static Path file(PartKey key) {
    return folder().resolve(Sha256.hex(key.toString()) + ".json");
  }

  private static Path folder() {
    String usual = System.getProperty("user.home") + "/.cache";
    return Path.of(
        Objects.requireNonNullElse(System.getenv("XDG_CACHE_HOME"), usual), "tern", "parts");
  }
}
