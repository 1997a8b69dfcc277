package dev.tern.launcher;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tern.client.ApiAccess;
import dev.tern.node.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A local cluster's {@code cluster.json}: how to reach its API, and its processes.
 *
 * @param founded whether the cluster has ever been ready; after that, empty disks never found it
 */
record Manifest(
    int format,
    List<URI> api,
    String token,
    @Nullable String ca,
    boolean founded,
    ClusterSpec spec,
    List<Node> nodes) {
  static final int FORMAT = 1;

  static Path file(Path dir) {
    return dir.resolve("cluster.json");
  }

  static Manifest read(Path dir) {
    if (!Files.exists(file(dir))) {
      throw new IllegalArgumentException(dir + " holds no cluster; start one with 'tern up'");
    }
    ApiAccess.read(file(dir)); // Names the file if it is damaged.
    Manifest manifest = Json.MAPPER.readValue(file(dir), Manifest.class);
    if (manifest.format == 0) {
      throw new IllegalArgumentException(
          dir + " is from 'tern init'; this command is only for a cluster from 'tern up'");
    }
    if (manifest.format != FORMAT) {
      throw new IllegalArgumentException(
          file(dir) + " was not written by this version's 'tern up'");
    }
    return manifest;
  }

  /**
   * Reads, changes and writes it, while no other command can. A file's lock does not exclude the
   * threads of one process.
   *
   * @param first stands in if there is no file yet
   */
  static synchronized Manifest update(Path dir, Manifest first, UnaryOperator<Manifest> change) {
    try (var channel = FileChannel.open(dir.resolve("cluster.lock"), CREATE, WRITE);
        var _ = channel.lock()) {
      Manifest next = change.apply(Files.exists(file(dir)) ? read(dir) : first);
      Folders.writeJson(file(dir), next);
      return next;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  ApiAccess access() {
    return new ApiAccess(api, token, ca);
  }

  Manifest withNodes(List<Node> newNodes) {
    return new Manifest(format, api, token, ca, founded, spec, newNodes);
  }

  /** Leaves these nodes out, and keeps all others. */
  Manifest without(Predicate<Node> gone) {
    return withNodes(nodes.stream().filter(gone.negate()).toList());
  }

  Manifest withSpec(ClusterSpec newSpec) {
    return new Manifest(format, api, token, ca, founded, newSpec, nodes);
  }

  Manifest asFounded() {
    return new Manifest(format, api, token, ca, true, spec, nodes);
  }
}
