package dev.tern.config;

import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Times the state machines of several builds in turns, in one process: CLASSES LIB... */
public final class Versus implements Supplier<double[]> {
  public static void main(String[] args) throws Exception {
    List<Supplier<double[]>> builds = new ArrayList<>();
    for (int i = 1; i < args.length; i++) {
      List<URL> urls = new ArrayList<>(List.of(Path.of(args[0]).toUri().toURL()));
      for (Path jar : Files.list(Path.of(args[i])).toList()) {
        urls.add(jar.toUri().toURL());
      }
      var loader = new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
      builds.add((Supplier<double[]>) loader.loadClass(Versus.class.getName()).getConstructor().newInstance());
    }
    double[][][] times = new double[builds.size()][2][21];
    for (int round = -8; round < 21; round++) {
      for (int build = 0; build < builds.size(); build++) {
        double[] took = builds.get(build).get();
        times[build][0][Math.max(0, round)] = took[0];
        times[build][1][Math.max(0, round)] = took[1];
      }
    }
    for (int build = 0; build < builds.size(); build++) {
      Arrays.stream(times[build]).forEach(Arrays::sort);
      System.out.printf("%s: %.1f us a small change, %.0f ms for 10,000 new ports%n",
          args[build + 1], times[build][0][10], times[build][1][10]);
    }
  }

  public Versus() {
    ViewCost.fill();
  }

  @Override
  public double[] get() {
    double small = ViewCost.turn(_ -> {});
    ViewCost.apply("{'op':'put','kind':'tenant','name':'t9999'}," + ViewCost.op("put", "network", 9999, "n", "")
        + "," + ViewCost.op("put", "subnet", 9999, "s", ",'network':'n','cidr':'10.0.0.0/16'"));
    byte[] large = ViewCost.command(IntStream.range(0, 10_000)
        .mapToObj(i -> ViewCost.op("put", "port", 9999, "p" + i, ",'subnet':'s','switch':'hv-" + i % 500 + "'"))
        .collect(Collectors.joining(",")));
    long start = ViewCost.cpu();
    var _ = (Result.Accepted) ViewCost.machine.apply(ViewCost.now, List.of(large)).results().getFirst();
    double took = (ViewCost.cpu() - start) / 1e6;
    ViewCost.apply("{'op':'delete','kind':'tenant','name':'t9999','cascade':true}");
    return new double[] {small, took};
  }
}
