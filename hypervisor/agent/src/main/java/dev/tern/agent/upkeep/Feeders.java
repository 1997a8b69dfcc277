package dev.tern.agent.upkeep;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tern.agent.ovs.Bridge;
import dev.tern.agent.ovs.Complaints;
import dev.tern.agent.ovs.Database;
import dev.tern.agent.ovs.Interface;
import dev.tern.agent.ovs.LocalSwitch;
import dev.tern.agent.ovs.Program;
import dev.tern.universal.Seat;
import dev.tern.universal.ServedPort;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The thread that gives each guest's device a feeder: a second port, whose filter passes frames on
 * to that device by its index. Open vSwitch knows a device by its name, so it would send a guest's
 * packets to a namesake before anybody could object.
 */
public final class Feeders implements Runnable {
  private static final String TOPIC = "guests' feeders";

  /** The bridge's setting. Only {@code off} counts, which hardware offload needs. */
  private static final String SETTING = "tern-feeders";

  /** Open vSwitch gives out only lower numbers, so no guest inherits one that a rule may name. */
  private static final int FIRST_NUMBER = 49_152;

  private static final int NUMBERS = 16_000;

  /** Above the device groups that people choose. */
  private static final int FIRST_GROUP = 1 << 30;

  /** A filter loses a device that has been in another namespace, though that keeps its index. */
  private static final long REVIEW_NANOS = SECONDS.toNanos(5);

  /** A switch that restarts knows no guests for a moment, while the kernel still feeds them. */
  private static final long LINGER_NANOS = SECONDS.toNanos(15);

  private final LocalSwitch ovs;
  private final Database database;
  private final Zones zones;
  private final Complaints complaints;

  private final Map<String, Long> unwantedSince = new HashMap<>();
  private Set<Interface> aimedAt = Set.of();
  private long reviewAt = System.nanoTime();

  public Feeders(LocalSwitch ovs, Database database, Zones zones, Complaints complaints) {
    this.ovs = ovs;
    this.database = database;
    this.zones = zones;
    this.complaints = complaints;
  }

  @Override
  public void run() {
    var news = new Semaphore(0);
    database.onNews(news::release);
    String before = null;
    while (true) {
      news.drainPermits();
      Database.Reading reading = database.reading();
      if (reading != null) {
        // A turn fails once if a guest leaves meanwhile.
        String wrong = Upkeep.tend(TOPIC, this::tend, reading);
        complaints.set(TOPIC, before == null ? null : wrong);
        before = wrong;
      }
      try {
        var _ = news.tryAcquire(REVIEW_NANOS, NANOSECONDS);
      } catch (InterruptedException _) {
        return;
      }
    }
  }

  private @Nullable String tend(Bridge bridge) throws IOException {
    boolean off = "off".equals(bridge.externalIds().get(SETTING));
    Set<String> devices = hostsDevices();
    List<Interface> guests =
        bridge.interfaces().stream().filter(row -> !off && isGuest(row)).toList();
    Set<String> wanted = guests.stream().map(Interface::feeder).collect(Collectors.toSet());
    unwantedSince.keySet().removeAll(wanted);
    Set<Integer> seated = numbersOfUnlabelledPorts();
    Set<String> present = new HashSet<>();
    Set<String> spare = new HashSet<>();
    for (Interface row : bridge.interfaces().stream().filter(Interface::isFeeder).toList()) {
      boolean stays =
          devices.contains(row.name())
              && !seated.contains(row.ofport())
              && (wanted.contains(row.name()) || (!off && bridge.onKernel() && lingers(row)));
      (stays ? present : spare).add(row.name());
    }
    spare.addAll(
        madeHere(
            devices.stream()
                .filter(Interface::namesFeeder)
                .filter(name -> !wanted.contains(name) && !present.contains(name))
                .filter(name -> !spare.contains(name))
                .toList()));
    remove(spare, devices);
    if (System.nanoTime() - reviewAt >= 0) {
      reviewAt = System.nanoTime() + REVIEW_NANOS;
      aimedAt = Set.of();
    }
    Map<Boolean, List<Interface>> fed =
        guests.stream()
            .filter(guest -> !guest.dead() && devices.contains(guest.name()))
            .collect(Collectors.partitioningBy(guest -> present.contains(guest.feeder())));
    add(fed.getOrDefault(false, List.of()), bridge, devices);
    List<Interface> old = fed.getOrDefault(true, List.of());
    aim(old.stream().filter(guest -> !aimedAt.contains(guest)).toList());
    aimedAt = Set.copyOf(old);
    return null;
  }

  /** A feeder has no row if its guest or the agent left as it was made, or it is another's. */
  private List<String> madeHere(List<String> rowless) throws IOException {
    if (rowless.isEmpty()) {
      return rowless;
    }
    String own = Program.run(List.of("ip", "-oneline", "link", "show", "group", group()));
    return rowless.stream().filter(name -> own.contains(": " + name + ": ")).toList();
  }

  /** The device group of this bridge's feeders. Each has it from its making, unlike a note. */
  private String group() throws IOException {
    int hash = ovs.folder().toRealPath().resolve(ovs.bridge()).toString().hashCode();
    return Integer.toString((hash & Integer.MAX_VALUE) | FIRST_GROUP);
  }

  private boolean lingers(Interface feeder) {
    long now = System.nanoTime();
    return now - unwantedSince.computeIfAbsent(feeder.name(), _ -> now) < LINGER_NANOS;
  }

  private static boolean isGuest(Interface row) {
    return row.isDevice()
        && row.ifindex() > 0
        && row.mark() != Seat.UNMARKED
        && row.mark() != ServedPort.MARK
        && row.uplink().isEmpty();
  }

  /** The rules send to these numbers, whatever is there. */
  private Set<Integer> numbersOfUnlabelledPorts() {
    return zones.limits().keySet().stream()
        .filter(seat -> seat.mark() == Seat.UNMARKED)
        .map(Seat::number)
        .collect(Collectors.toSet());
  }

  private static Set<String> hostsDevices() throws IOException {
    return Files.readAllLines(Path.of("/proc/net/dev")).stream()
        .map(line -> line.split(":", 2)[0].strip())
        .collect(Collectors.toSet());
  }

  /** A feeder becomes a port last, since packets go there from then on. */
  private void add(List<Interface> guests, Bridge bridge, Set<String> devices) throws IOException {
    if (guests.isEmpty()) {
      return;
    }
    List<String> names = guests.stream().map(Interface::feeder).toList();
    String kind = " group " + group() + " mtu 65535 type ifb";
    batch(
        "ip",
        names.stream()
            .filter(name -> !devices.contains(name))
            .map(name -> "link add " + name + kind)
            .toList());
    for (String name : names) {
      Path ipv6 = Path.of("/proc/sys/net/ipv6/conf", name, "disable_ipv6");
      if (Files.exists(ipv6)) {
        Files.writeString(ipv6, "1"); // Or the host's own frames would reach the guest.
      }
    }
    aim(guests); // First, since the switch may still have an earlier feeder's row.
    batch("ip", names.stream().map(name -> "link set " + name + " up").toList());
    Set<Integer> taken = new HashSet<>(numbersOfUnlabelledPorts());
    bridge.interfaces().forEach(row -> taken.addAll(List.of(row.ofport(), row.request())));
    List<String> words = new ArrayList<>();
    for (Interface guest : guests) {
      int number = FIRST_NUMBER + guest.ifindex() % NUMBERS;
      while (!taken.add(number)) {
        number--;
      }
      words.addAll(List.of("--", "--may-exist", "add-port", ovs.bridge(), guest.feeder()));
      words.addAll(List.of("--", "set", "interface", guest.feeder(), "ofport_request=" + number));
    }
    ovs.vsctl(words);
  }

  /** To {@code tc}, {@code if7} is an index only if it is no device's name. None has a slash. */
  private void aim(List<Interface> guests) throws IOException {
    List<String> script = new ArrayList<>();
    for (Interface guest : guests) {
      script.add("qdisc replace dev " + guest.feeder() + " clsact");
      script.add(
          "filter replace dev %s egress pref 1 handle 800::1 u32 match u32 0 0 action mirred egress redirect dev if%d/"
              .formatted(guest.feeder(), guest.ifindex()));
    }
    batch("tc", script);
  }

  private void remove(Set<String> names, Set<String> devices) throws IOException {
    for (String name : names) {
      unwantedSince.remove(name);
      ovs.vsctl(List.of("--if-exists", "del-port", name));
      if (devices.remove(name)) {
        Program.run(List.of("ip", "link", "delete", name));
      }
    }
  }

  private void batch(String program, List<String> script) throws IOException {
    if (!script.isEmpty()) {
      Path file = Files.write(ovs.ownFile("feeders"), script);
      Program.run(List.of(program, "-force", "-batch", file.toString()));
    }
  }
}
