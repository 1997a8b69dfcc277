package dev.tern.launcher;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * Starts, finds and signals the processes of nodes, on Linux.
 *
 * <p>A process belongs to a node if it has the node's long options, which hold absolute paths. So a
 * reused pid is never signalled, and a node that someone restarted by hand is still found.
 */
public final class Processes {
  /** The option that is on an input controller's first command line only. */
  static final String FOUND = "--found";

  /** Begins the line that follows a controller's own output, unless it exited with 0. */
  static final String EXIT_STATUS = "The process ended with exit status";

  private static final Duration GRACE = Duration.ofSeconds(5);

  /** A reading of {@code /proc/PID/stat}. */
  record Stat(char state, int threads, double cpuSeconds, long residentBytes) {}

  private Processes() {}

  /**
   * Starts nodes that outlive this process, and returns them with their pids. One shell starts them
   * all: as children of the JVM, thousands would each need a thread here to await them.
   */
  public static List<Node> start(List<Node> nodes) {
    var script = new StringBuilder(":\n");
    for (Node node : nodes) {
      String output = ">>" + Shell.quote(node.output()) + " 2>&1";
      String start = Shell.quote(node.command()) + " " + output + " &\necho $!\n";
      // A shell stays behind as a controller's parent, since only a parent learns how it ended.
      String watched =
          "echo $({ %sexec %s; wait $! || echo %s $?; } &)\n".formatted(start, output, EXIT_STATUS);
      script.append(node.isController() ? watched : start);
    }
    List<String> pids = Shell.run(script.toString()).lines().toList();
    var started = new ArrayList<Node>();
    for (Node node : nodes) {
      Node now = node.withPid(Long.parseLong(pids.get(started.size())));
      // Until it has left the shell behind, it could not be told by its command line.
      Waiting.until(GRACE, () -> runs(now) || gone(now.pid()));
      started.add(now);
    }
    return started;
  }

  /** Those of the nodes that are running or paused, with their present pids. */
  public static List<Node> running(Collection<Node> nodes) {
    var running = new ArrayList<Node>();
    Map<List<String>, Long> all = null;
    for (Node node : nodes) {
      if (runs(node)) {
        running.add(node);
        continue;
      }
      all = all == null ? scan() : all;
      Long pid = all.get(identity(node.command()));
      if (pid != null) {
        running.add(node.withPid(pid));
      }
    }
    return running;
  }

  /** Sends a signal, named as in kill(1). */
  public static void signal(String signal, Collection<Node> nodes) {
    String pids = running(nodes).stream().map(node -> " " + node.pid()).collect(joining());
    if (!pids.isEmpty()) {
      Shell.run("kill -s " + signal + pids + " 2>/dev/null || true");
    }
  }

  /**
   * Returns once the nodes stand still. Their other threads run on until the first one has had a
   * core to take the signal, which on a busy machine is long enough to serve a request.
   */
  static void pause(Collection<Node> nodes) {
    List<Node> running = running(nodes);
    signal("STOP", running);
    Waiting.until(GRACE, () -> running.stream().allMatch(node -> paused(node) || gone(node.pid())));
  }

  /** Ends nodes with no warning, as a crash would, and waits until their ports are free. */
  public static void kill(Collection<Node> nodes) {
    List<Node> running = running(nodes);
    signal("KILL", running);
    if (!awaitExit(running, Duration.ofSeconds(60))) {
      throw new IllegalStateException("could not end " + running(running));
    }
  }

  /** Asks nodes to end, paused or not, and kills those that do not. */
  public static void stop(Collection<Node> nodes) {
    List<Node> running = running(nodes);
    signal("TERM", running);
    signal("CONT", running.stream().filter(Processes::paused).toList());
    if (!awaitExit(running, GRACE)) {
      kill(running);
    }
  }

  /** Whether a node returned by {@link #running} is stopped by a signal. */
  public static boolean paused(Node node) {
    return stat(node.pid()).filter(stat -> stat.state == 'T').isPresent();
  }

  static Optional<Stat> stat(long pid) {
    String line = read(pid, "stat");
    if (line.isEmpty()) {
      return Optional.empty();
    }
    // Fields as numbered in proc(5), less three: the name before them may hold spaces.
    String[] fields = line.substring(line.lastIndexOf(')') + 2).split(" ", -1);
    double cpuSeconds = (Long.parseLong(fields[11]) + Long.parseLong(fields[12])) / 100.0;
    return Optional.of(
        new Stat(
            fields[0].charAt(0),
            Integer.parseInt(fields[17]),
            cpuSeconds,
            Long.parseLong(fields[21]) * 4096));
  }

  /** One of a process's files, or nothing if the process has ended. */
  static String read(long pid, String file) {
    try {
      return new String(Files.readAllBytes(Path.of("/proc/" + pid, file)), UTF_8);
    } catch (IOException _) {
      return "";
    }
  }

  private static boolean awaitExit(List<Node> nodes, Duration limit) {
    return Waiting.until(limit, () -> nodes.stream().allMatch(node -> gone(node.pid())));
  }

  private static boolean gone(long pid) {
    return stat(pid).map(stat -> stat.state == 'Z' && stat.threads <= 1).orElse(true);
  }

  /** Whether the node's pid is still its own. */
  static boolean runs(Node node) {
    return identity(node.pid()).equals(identity(node.command()));
  }

  private static Map<List<String>, Long> scan() {
    var pids = new HashMap<List<String>, Long>();
    for (String entry : Objects.requireNonNull(new File("/proc").list())) {
      if (Character.isDigit(entry.charAt(0))) {
        pids.put(identity(Long.parseLong(entry)), Long.parseLong(entry));
      }
    }
    return pids;
  }

  private static List<String> identity(long pid) {
    return longOptions(List.of(read(pid, "cmdline").split("\0", 0)));
  }

  private static List<String> identity(List<String> command) {
    List<String> identity = longOptions(command);
    if (identity.isEmpty()) {
      throw new IllegalArgumentException("a node's command needs a long option: " + command);
    }
    return identity;
  }

  /** A lower controller's data folder is left out, since one of 0.6.0 runs without it. */
  private static List<String> longOptions(List<String> words) {
    return words.stream()
        .dropWhile(word -> !word.startsWith("--"))
        .takeWhile(word -> !word.equals("--data") || words.contains(Role.INPUT.toString()))
        .filter(word -> !word.equals(FOUND))
        .map(word -> word.replace(Layout.OLD_TIER_FILE, Deployment.FILE))
        .toList();
  }
}
