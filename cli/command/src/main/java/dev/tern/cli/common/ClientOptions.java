package dev.tern.cli.common;

import dev.tern.client.ApiAccess;
import dev.tern.client.Patience;
import dev.tern.client.RefusedException;
import dev.tern.client.TernClient;
import dev.tern.client.UnavailableException;
import dev.tern.daemon.Converters;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/**
 * How a command finds the API: options, then the environment, then the folder's cluster.json. A
 * typed folder outranks variables that name another cluster. The folder's token is sent only to the
 * folder's own addresses.
 */
public final class ClientOptions {
  private static final Duration ONE_CONTROLLER = Duration.ofSeconds(5);

  /** A controller undoes every group since, and a busy day takes it over a minute. */
  private static final Duration RECALL = Duration.ofMinutes(3);

  private static final Duration NOTICE_AFTER = Duration.ofSeconds(2);
  private static final Duration NOTICE_EVERY = Duration.ofSeconds(5);

  @Mixin public DirOption dir = new DirOption();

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
      description =
          "Give a request up after this time (default: 15s, or longer while the cluster says to come back).")
  @Nullable Duration patience;

  @Spec(Spec.Target.MIXEE)
  CommandSpec command;

  private long nextNoticeNanos = System.nanoTime();

  public ApiAccess access() {
    boolean folderFirst = typed("--dir") && !typed("--api");
    if (api != null && token != null && !folderFirst) {
      return new ApiAccess(api, token, ca);
    }
    Path file = dir.path().resolve("cluster.json");
    ApiAccess saved = Files.exists(file) ? ApiAccess.read(file) : null;
    if (folderFirst && api != null && (saved == null || !saved.api().containsAll(api))) {
      if (saved != null && api.stream().noneMatch(one -> leadsTo(one, saved))) {
        command
            .commandLine()
            .getErr()
            .println(
                "tern: --dir names another cluster than TERN_API, so the variables are ignored");
        token = typed("--token") ? token : null;
        ca = typed("--ca") ? ca : null;
      }
      api = null;
    }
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

  /** Whether the address is one of the cluster's, under whatever name. */
  private static boolean leadsTo(URI address, ApiAccess cluster) {
    return cluster.api().stream().map(ClientOptions::socket).anyMatch(socket(address)::equals);
  }

  private static InetSocketAddress socket(URI address) {
    return new InetSocketAddress(String.valueOf(address.getHost()), Math.max(0, address.getPort()));
  }

  private boolean typed(String option) {
    return command.commandLine().getParseResult().hasMatchedOption(option);
  }

  public TernClient connect() {
    return connect(Duration.ZERO);
  }

  /** A client for calls that may take this long. A patience that is given holds for them too. */
  public TernClient connectForLongWork(Duration work) {
    return connect(patience == null ? work : Duration.ZERO);
  }

  /** A client for calls that ask the server to wait this long. */
  public TernClient connect(Duration serverWait) {
    if (patience != null && patience.isZero()) {
      throw new IllegalArgumentException("--patience must be more than 0");
    }
    return connect(access(), serverWait);
  }

  public TernClient connect(ApiAccess access, Duration serverWait) {
    Duration time = patience == null ? TernClient.DEFAULT_PATIENCE : patience;
    return new TernClient(
        access, new Patience(time.plus(serverWait), patience == null, this::show));
  }

  /**
   * Runs work that needs the past. Each input controller keeps its own, so after a 410 the work
   * runs again at each of them in turn.
   */
  public <T> T whereKept(Duration serverWait, Function<TernClient, T> work) {
    RuntimeException failure;
    ApiAccess all;
    Duration wait = patience == null ? serverWait.plus(RECALL) : serverWait;
    try (TernClient any = connect(wait)) {
      all = any.access();
      try {
        return work.apply(any);
      } catch (RefusedException refused) {
        failure = ifGone(refused);
      }
    }
    for (int i = 0; all.api().size() > 1 && i < all.api().size(); i++) {
      try (var probe = new TernClient(all.only(i), ONE_CONTROLLER);
          var one = connect(all.only(i), wait)) {
        var _ = probe.once("/v1/tenants?limit=1");
        return work.apply(one);
      } catch (RefusedException refused) {
        var _ = ifGone(refused);
      } catch (UnavailableException away) {
        if (away.outcomeUnknown()) {
          throw away;
        }
      }
    }
    throw failure;
  }

  private static RefusedException ifGone(RefusedException refused) {
    if (refused.status() != 410) {
      throw refused;
    }
    return refused;
  }

  /** Says now and then that the command is waiting, however many of its calls are. */
  private synchronized void show(Patience.Wait wait) {
    if (wait.soFar().compareTo(NOTICE_AFTER) >= 0 && System.nanoTime() - nextNoticeNanos >= 0) {
      nextNoticeNanos = System.nanoTime() + NOTICE_EVERY.toNanos();
      command
          .commandLine()
          .getErr()
          .printf("tern: waiting for %d s: %s%n", wait.soFar().toSeconds(), wait.reason())
          .flush();
    }
  }
}
