import com.sun.management.OperatingSystemMXBean;
import com.sun.management.ThreadMXBean;
import dev.tern.config.*;
import dev.tern.model.*;
import java.io.BufferedOutputStream;
import java.lang.management.ManagementFactory;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.*;
import java.util.function.BiConsumer;

/**
 * What an input controller's state costs, with either design. "image LOG IMAGE" saves a log's end.
 * "load IMAGE" times a start, lists and dry runs. "apply LOG BUILD[,N]..." has builds apply a log in
 * turns, with a read after every N entries. At N = 0 release d01a660 keeps no catalog. A negative N
 * captures a snapshot instead.
 */
public final class StateCost {
  static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  static final ConfigMachine machine = new ConfigMachine();
  static final boolean COPIES = Objects.nonNull(ConfigMachine.class.getResource("Sandbox.class"));
  static Object catalog;
  static Object sandbox;

  public static void main(String[] args) throws Exception {
    switch (args[0]) {
      case "apply" -> apply(args);
      case "load" -> Reads.load(Path.of(args[1]));
      default -> {
        var path = path(0);
        try (var log = LogFile.open(args[1]);
            var out = new BufferedOutputStream(Files.newOutputStream(Path.of(args[2])))) {
          for (LogFile.Entry entry; (entry = LogFile.read(log)) != null; ) {
            path.accept(entry.timeMillis(), entry.commands());
          }
          machine.capture().writeTo(out);
        }
      }
    }
  }

  public static BiConsumer<Long, List<byte[]>> path(int view) {
    machine.found(1);
    catalog = COPIES && view > 0 ? call("Catalog", "of", machine.capture()) : null;
    long[] entries = {0};
    return (time, commands) -> {
      Group group = machine.apply(time, commands).group();
      if (view < 0 && ++entries[0] % view == 0) {
        catalog = machine.capture();
      } else if (COPIES && view > 0 && group != null) {
        catalog = call(catalog, "after", group.position(), group.records());
      } else if (!COPIES && view > 0 && ++entries[0] % view == 0) {
        catalog = call(machine, "catalog");
      }
    };
  }

  public static String position() {
    return machine.position().toString();
  }

  @SuppressWarnings("unchecked")
  static void apply(String[] args) throws Exception {
    record Side(String name, Class<?> type, BiConsumer<Long, List<byte[]>> path, List<Double> times, List<Long> bytes) {}
    List<Side> sides = new ArrayList<>();
    for (String name : Arrays.copyOfRange(args, 2, args.length)) {
      String[] words = (name + ",0").split(",");
      var urls = new ArrayList<>(List.of(StateCost.class.getProtectionDomain().getCodeSource().getLocation()));
      for (Path jar : Files.list(Path.of(words[0], "lib")).toList()) {
        urls.add(jar.toUri().toURL());
      }
      var type = new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader()).loadClass("StateCost");
      var path = type.getMethod("path", int.class).invoke(null, Integer.parseInt(words[1]));
      sides.add(new Side(name, type, (BiConsumer<Long, List<byte[]>>) path, new ArrayList<>(), new ArrayList<>()));
    }
    List<LogFile.Entry> turn = new ArrayList<>();
    int changes = 0;
    try (var log = LogFile.open(args[1])) {
      for (LogFile.Entry entry; (entry = LogFile.read(log)) != null; ) {
        turn.add(entry);
        if ((changes += entry.commands().size()) >= 5_000) {
          for (Side side : sides) {
            long allocated = THREADS.getCurrentThreadAllocatedBytes();
            long start = THREADS.getCurrentThreadCpuTime();
            turn.forEach(each -> side.path.accept(each.timeMillis(), each.commands()));
            side.times.add((THREADS.getCurrentThreadCpuTime() - start) / 1e3 / changes);
            side.bytes.add((THREADS.getCurrentThreadAllocatedBytes() - allocated) / changes);
          }
          turn.clear();
          changes = 0;
        }
      }
    }
    for (Side side : sides) {
      var warm = side.times.stream().skip(side.times.size() / 2).sorted().toList();
      System.out.printf(
          "%.1f us a change (mean %.1f), %.0f bytes: %s, %s%n",
          warm.get(warm.size() / 2),
          warm.stream().mapToDouble(us -> us).average().orElseThrow(),
          side.bytes.stream().skip(side.bytes.size() / 2).mapToLong(n -> n).average().orElseThrow(),
          side.name,
          side.type.getMethod("position").invoke(null));
    }
  }

  /** Apart, since release 0.2.0 lacks these classes. */
  static final class Reads {
    static void load(Path image) throws Exception {
      long start = System.nanoTime();
      try (var in = Files.newInputStream(image)) {
        machine.load(in);
      }
      var view = (Catalog) (COPIES ? call("Catalog", "of", machine.capture()) : call(machine, "catalog"));
      System.out.printf(
          "%d ports readable after %.0f ms, %d ms of CPU; heap %d MB, of which answers %d%n",
          machine.count(Kind.PORT),
          millis(start),
          ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getProcessCpuTime() / 1_000_000,
          heap(),
          machine.rememberedBytes() >> 20);
      if (Boolean.getBoolean("classes")) {
        String jcmd = System.getProperty("java.home") + "/bin/jcmd";
        new ProcessBuilder(jcmd, "" + ProcessHandle.current().pid(), "GC.class_histogram").inheritIO().start().waitFor();
      }
      for (int round = 0; round < 2; round++) {
        start = System.nanoTime();
        Image captured = machine.capture();
        double pause = millis(start);
        captured.writeHead(java.io.OutputStream.nullOutputStream());
        System.out.printf("snapshot: capture %.1f ms, in all %.0f ms%n", pause, millis(start));
        start = System.nanoTime();
        var after = new ResourceName(Kind.PORT, "", "");
        for (boolean more = true; more; ) {
          var ports = view.listEverywhere(after);
          for (int i = 0; i < 1000 && ports.hasNext(); i++) {
            View shown = view.view(machine.accessOf(Caller.OPERATOR), ports.next());
            shown.toJson();
            after = shown.id();
          }
          more = ports.hasNext();
        }
        System.out.printf("list every port: %.0f ms%n", millis(start));
      }
      var names = new ArrayList<ResourceName>();
      var ports = view.listEverywhere(new ResourceName(Kind.PORT, "", ""));
      while (ports.hasNext() && names.size() < 20_000) {
        names.add(view.view(machine.accessOf(Caller.OPERATOR), ports.next()).id());
      }
      Collections.shuffle(names, new Random(1));
      double[] times = new double[names.size()];
      for (int i = 0; i < times.length; i++) {
        var ops =
            OperationParser.change(
                """
                {"ops":[{"op":"patch","kind":"port","tenant":"%s","name":"%s","switch":"hv-%d"}]}"""
                    .formatted(names.get(i).tenant(), names.get(i).name(), i % 4000)
                    .getBytes());
        start = System.nanoTime();
        if (COPIES && sandbox == null) {
          sandbox = Class.forName("dev.tern.config.Sandbox").getConstructors()[0].newInstance(machine.capture());
        }
        call(COPIES ? sandbox : machine, "dryRun", Caller.OPERATOR, ops, null);
        times[i] = millis(start);
      }
      double first = times[0];
      Arrays.sort(times);
      System.out.printf(
          "dry runs: the first %.0f ms, median %.3f ms; heap %d MB at %s%n",
          first, times[times.length / 2], heap(), view.position());
    }
  }

  static final Map<String, java.lang.reflect.Method> METHODS = new HashMap<>();

  static Object call(Object target, String name, Object... args) {
    try {
      return invoke(target, name, args);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }

  static Object invoke(Object target, String name, Object[] args) throws ReflectiveOperationException {
    if (!METHODS.containsKey(name)) {
      var type = target instanceof String text ? Class.forName("dev.tern.config." + text) : target.getClass();
      METHODS.put(name, Arrays.stream(type.getMethods()).filter(m -> m.getName().equals(name)).findFirst().get());
    }
    return METHODS.get(name).invoke(target, args);
  }

  static double millis(long start) {
    return (System.nanoTime() - start) / 1e6;
  }

  static long heap() {
    System.gc();
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20;
  }
}
