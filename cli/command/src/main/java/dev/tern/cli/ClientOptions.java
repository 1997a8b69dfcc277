package dev.tern.cli;

import dev.tern.client.ApiAccess;
import dev.tern.client.TernClient;
import dev.tern.daemon.Converters;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * How a command finds the API: options, then the environment, then the folder's cluster.json. The
 * folder's token is sent only to the folder's own addresses.
 */
final class ClientOptions {
  @Mixin DirOption dir = new DirOption();

  @Option(
      names = "--api",
      paramLabel = "URL",
      split = Converters.COMMA,
      splitSynopsisLabel = ",",
      defaultValue = "${env:TERN_API}",
      description = "The input controllers (default: $TERN_API, or those in D/cluster.json).")
  @Nullable List<URI> api;

  @Option(
      names = "--token",
      paramLabel = "TOKEN",
      defaultValue = "${env:TERN_TOKEN}",
      description = "An operator or tenant token (default: $TERN_TOKEN, or D/cluster.json's).")
  @Nullable String token;

  @Option(
      names = "--ca",
      paramLabel = "FILE",
      defaultValue = "${env:TERN_CA}",
      description = "The authority to trust for https (default: $TERN_CA, or D/cluster.json's).")
  @Nullable String ca;

  @Option(
      names = "--patience",
      paramLabel = "TIME",
      description = "How long to keep trying the input controllers (default: 15s).")
  Duration patience = TernClient.DEFAULT_PATIENCE;

  ApiAccess access() {
    if (api != null && api.stream().anyMatch(address -> address.toString().isEmpty())) {
      throw new IllegalArgumentException("--api or TERN_API has an empty address");
    }
    if (api != null && token != null) {
      return new ApiAccess(api, token, ca);
    }
    Path file = dir.path().resolve("cluster.json");
    ApiAccess saved = Files.exists(file) ? ApiAccess.read(file) : null;
    if (api != null && (saved == null || !saved.api().containsAll(api))) {
      throw new IllegalArgumentException("--api needs a token: set TERN_TOKEN or give --token");
    }
    if (saved == null) {
      throw new IllegalArgumentException(
          file + " does not exist: start a cluster with 'tern up', or give --api and --token");
    }
    return new ApiAccess(
        api == null ? saved.api() : api,
        token == null ? saved.token() : token,
        ca == null ? saved.ca() : ca);
  }

  TernClient connect() {
    return connect(Duration.ZERO);
  }

  /** A client for calls that ask the server to wait this long. */
  TernClient connect(Duration serverWait) {
    if (patience.isZero()) {
      throw new IllegalArgumentException("--patience must be more than 0");
    }
    return new TernClient(access(), patience.plus(serverWait));
  }
}
