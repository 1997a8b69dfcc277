package dev.tern.load;

import dev.tern.client.ApiAccess;
import dev.tern.client.TernClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * The load of {@code tern load} on input controllers with no layer below them, so that nothing waits
 * for an install: ACCESS_FILE RECORD_FOLDER SCALE WARM_UP_SECONDS SECONDS.
 */
public final class InputsOnly {
  public static void main(String[] args) throws Exception {
    var access = ApiAccess.read(Path.of(args[0]));
    var options = new LoadOptions();
    options.scale = Double.parseDouble(args[2]);
    options.warmUp = Duration.ofSeconds(Long.parseLong(args[3]));
    options.duration = Duration.ofSeconds(Long.parseLong(args[4]));
    options.seed = System.nanoTime();
    options.sample = 0;
    options.rate = Integer.getInteger("rate", 0);
    try (var client = new TernClient(access, Duration.ofSeconds(60))) {
      IntStream.range(0, options.switches())
          .mapToObj(InputsOnly::put)
          .gather(Gatherers.windowFixed(2000))
          .forEach(client::change);
    }
    var load = new Load(access, options, Path.of(args[1]), _ -> {});
    var lanes = Load.class.getDeclaredField("lanes");
    lanes.setAccessible(true);
    ((List<?>) lanes.get(load))
        .stream().map(lane -> ((WorkloadPlayer) lane).populate()).toList().forEach(CompletableFuture::join);
    System.out.println("populated");
    System.out.print(load.run(() -> {}).text());
    Runtime.getRuntime().halt(0);
  }

  private static java.util.Map<String, String> put(int index) {
    return java.util.Map.of(
        "op", "put",
        "kind", "switch",
        "name", "hv-" + index,
        "address", "tcp:192.0.2.1:" + (1000 + index),
        "datapath_id", "%016x".formatted(index + 1),
        "tunnel_ip", dev.tern.model.Addresses.ip(0xac100001 + index));
  }
}
