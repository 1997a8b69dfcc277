package dev.tern.launcher;

import dev.tern.client.ApiAccess;
import dev.tern.node.Json;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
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

  ApiAccess access() {
    return new ApiAccess(api, token, ca);
  }

  Manifest withNodes(List<Node> newNodes) {
    return new Manifest(format, api, token, ca, founded, spec, newNodes);
  }

  Manifest withSpec(ClusterSpec newSpec) {
    return new Manifest(format, api, token, ca, founded, newSpec, nodes);
  }

  Manifest asFounded() {
    return new Manifest(format, api, token, ca, true, spec, nodes);
  }
}
