package dev.tern.agent.misses;

import dev.tern.agent.ovs.Complaints;
import dev.tern.agent.ovs.Linux;
import dev.tern.agent.ovs.Linux.Descriptor;
import dev.tern.agent.ovs.LocalSwitch;
import dev.tern.agent.ovs.LocalSwitch.OpenFile;
import dev.tern.node.Pause;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The thread that makes each of the switch's generic netlink sockets a {@link MissQueue}, and tells
 * their filters how full they are. The kernel has one such queue for each CPU, whatever interface a
 * packet came from, so without this one guest's flood would crowd out everybody's new flows.
 */
public final class MissQueues implements Runnable {
  private static final String TOPIC = "misses";
  private static final Duration WHILE_BUSY = Duration.ofMillis(20);
  private static final Duration WHILE_IDLE = Duration.ofMillis(100);
  private static final Duration SEARCHES_APART = Duration.ofSeconds(2);

  /** How long the filters go on without this thread. */
  private static final Duration TERM = Duration.ofSeconds(1);

  /** A line of /proc/net/netlink for that protocol, with the bytes that wait and the inode. */
  private static final Pattern GENERIC =
      Pattern.compile("(?m)^\\S+ +16 +\\S+ +\\S+ +(\\d+) .* (\\d+) *$");

  private final LocalSwitch ovs;
  private final BooleanSupplier onKernel;
  private final Complaints complaints;

  /** By the name that /proc gives their sockets. */
  private final Map<String, MissQueue> queues = new HashMap<>();

  private Set<String> searched = Set.of();
  private long searchAt = System.nanoTime();
  private int failures;

  public MissQueues(LocalSwitch ovs, BooleanSupplier onKernel, Complaints complaints) {
    this.ovs = ovs;
    this.onKernel = onKernel;
    this.complaints = complaints;
  }

  @Override
  public void run() {
    while (true) {
      Duration rest = WHILE_IDLE;
      try {
        if (System.nanoTime() - searchAt >= 0 && onKernel.getAsBoolean()) {
          searchAt = System.nanoTime() + SEARCHES_APART.toNanos();
          search();
        }
        rest = queues.isEmpty() ? SEARCHES_APART : measure();
      } catch (IOException | UncheckedIOException e) {
        // A search fails once if the switch ends meanwhile.
        if (++failures > 1) {
          complaints.set(TOPIC, "it cannot guard new flows against floods: " + e.getMessage());
        }
      }
      Pause.sleep(rest);
    }
  }

  private void search() throws IOException {
    Set<String> sockets = backlogs().keySet();
    if (!sockets.equals(searched)) {
      for (var each : Map.copyOf(queues).entrySet()) {
        if (!sockets.contains(each.getKey())) {
          queues.remove(each.getKey());
          each.getValue().release();
        }
      }
      for (OpenFile file : ovs.openFiles()) {
        if (sockets.contains(file.name()) && !queues.containsKey(file.name())) {
          try (Descriptor process = Linux.PIDFD_OPEN.open(file.process());
              Descriptor socket = Linux.PIDFD_GETFD.open(process.number(), file.descriptor())) {
            queues.put(file.name(), MissQueue.filter(socket));
          }
        }
      }
      searched = sockets;
    }
    failures = 0;
    complaints.set(TOPIC, null);
  }

  private Duration measure() throws IOException {
    boolean busy = queues.values().stream().anyMatch(MissQueue::busy);
    Map<String, Long> backlogs = busy ? backlogs() : Map.of();
    long until = System.nanoTime() + TERM.toNanos();
    queues.forEach(
        (name, queue) -> {
          if (busy && queue.busy()) {
            queue.holds(backlogs.getOrDefault(name, 0L));
          }
          queue.enforceUntil(until);
        });
    return busy ? WHILE_BUSY : WHILE_IDLE;
  }

  private static Map<String, Long> backlogs() throws IOException {
    return GENERIC
        .matcher(Files.readString(Path.of("/proc/net/netlink")))
        .results()
        .collect(
            Collectors.toMap(
                line -> "socket:[" + line.group(2) + "]",
                line -> Long.valueOf(line.group(1)),
                Math::max));
  }
}
