package dev.tern.system.model;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.client.TernClient;
import dev.tern.launcher.Waiting;
import dev.tern.system.Fabric;
import dev.tern.system.Fabric.Plug;
import dev.tern.system.model.Intent.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Careless hypervisors. They plug most machines in rightly, and make seeded mistakes. An interface
 * belongs to the port that its label names, if that port is bound to its switch; nothing else
 * counts.
 */
public final class Plugging {
  /** The label of a gateway's interface to the external network. */
  public static final String UPLINK = "uplink/public";

  private static final int MOST_STRAYS = 12;
  private static final String NO_LABEL = "";

  /** Devices' names never repeat, so that no frame of an earlier test is taken for a new one. */
  private static int devices;

  private final TernClient client;
  private final Fabric fabric;
  private final Random random;
  private final Consumer<String> cases;
  private final Map<Plug, String> labels = new LinkedHashMap<>();

  /** The port whose addresses the machine behind each interface uses. */
  private final Map<Plug, Machine> poses = new HashMap<>();

  private final Map<Plug, List<String>> unsent = new LinkedHashMap<>();

  private final List<Plug> uplinks = new ArrayList<>();
  private final Trunks trunks = new Trunks();

  /** Each label and switch for which a hypervisor has done its work, rightly or not. */
  private Set<List<String>> provided = new HashSet<>();

  public Plugging(TernClient client, Fabric fabric, Random random, Consumer<String> cases) {
    this.client = client;
    this.fabric = fabric;
    this.random = random;
    this.cases = cases;
  }

  public Optional<Plug> of(Machine port) {
    return find(port.switchName(), port.label());
  }

  public Optional<Plug> find(String switchName, String label) {
    for (var each : labels.entrySet()) {
      if (each.getValue().equals(label) && each.getKey().switchName().equals(switchName)) {
        return Optional.of(each.getKey());
      }
    }
    return Optional.empty();
  }

  public Optional<String> label(Plug plug) {
    return Trunks.vlanOf(plug).isPresent()
        ? Optional.of(plug.device())
        : Optional.ofNullable(labels.get(plug));
  }

  public Trunks trunks() {
    return trunks;
  }

  public List<Plug> uplinks() {
    return uplinks;
  }

  /** The port that an interface belongs to, if its switch believes in this intent. */
  public Optional<Machine> owner(Plug plug, Intent intent) {
    return label(plug)
        .flatMap(intent::labelled)
        .filter(port -> port.places().contains(plug.switchName()));
  }

  /** The interfaces that belong to no port, oldest first. */
  public List<Plug> strays(Intent intent) {
    return labels.keySet().stream()
        .filter(plug -> poses.containsKey(plug) && owner(plug, intent).isEmpty())
        .toList();
  }

  String tell(Plug plug) {
    return poses.containsKey(plug) ? "the interface made for " + pose(plug) : "an uplink";
  }

  public Machine pose(Plug plug) {
    return poses.get(plug);
  }

  /** Why an interface belongs to no port. */
  String mistake(Plug stray, Intent intent) {
    return labels.get(stray).equals(NO_LABEL)
        ? "unlabelled"
        : intent.labelled(labels.get(stray)).isPresent()
            ? "labelled for a port elsewhere"
            : "left plugged in";
  }

  /** Plugs in, at their ofports, the ports that lack an interface, and waits until they are up. */
  public void plugRightly(List<Machine> ports) {
    ports.stream()
        .filter(port -> of(port).isEmpty())
        .forEach(port -> add(port.switchName(), port.label(), port, port.ofport()));
    send();
    await(ports);
  }

  public void plugUplink(String switchName) {
    uplinks.add(plugUplink(switchName, UPLINK));
  }

  public void plugTrunk(String switchName) {
    trunks.add(plugUplink(switchName, "uplink/" + Trunks.PHYSICAL_NETWORK));
  }

  private Plug plugUplink(String switchName, String label) {
    var plug = new Plug(switchName, "vm" + devices++);
    labels.put(plug, label);
    unsent.put(plug, List.of(Fabric.labelled(label)));
    sendPlainly();
    return plug;
  }

  /**
   * Gives ports an interface on each of these switches that they have newly come to. One that was
   * left there stays or is replaced.
   */
  public void provide(List<Machine> ports, Predicate<String> switches) {
    var places = new HashSet<List<String>>();
    for (Machine port : ports) {
      for (String place : port.places()) {
        List<String> key = List.of(port.label(), place);
        if (provided.contains(key) || provide(port, place, switches.test(place))) {
          places.add(key);
        }
      }
    }
    provided = places;
    sendPlainly();
  }

  private boolean provide(Machine port, String place, boolean hasAgent) {
    Optional<Plug> left = find(place, port.label());
    if (hasAgent && left.isPresent() && chance(2)) {
      cases.accept("plugged before its binding");
      return true;
    }
    unplug(left.stream().toList());
    if (hasAgent) {
      add(place, port.label(), port, 0);
    }
    return hasAgent;
  }

  void announce(String switchName, Machine port) {
    fabric.announce(find(switchName, port.label()).orElseThrow());
  }

  private void sendPlainly() {
    List<Plug> fresh = List.copyOf(unsent.keySet());
    fabric.plug(unsent);
    unsent.clear();
    awaitMapped("new interfaces that lack their label", fresh);
  }

  private void unplug(List<Plug> plugs) {
    fabric.unplug(plugs);
    plugs.forEach(labels::remove);
  }

  void unplugAll() {
    unplug(List.copyOf(labels.keySet()));
  }

  /** Does a round of work for these ports, and waits until the cluster has taken it in. */
  public void muddle(Intent intent, List<Machine> ports) {
    for (Machine port : ports) {
      if (provided.add(List.of(port.label(), port.switchName())) && of(port).isPresent()) {
        cases.accept("plugged before its binding");
      }
    }
    List<Plug> strays = strays(intent);
    var gone = new ArrayList<>(strays.subList(0, Math.max(0, strays.size() - MOST_STRAYS)));
    if (chance(3)) {
      of(pick(ports)).ifPresent(gone::add);
    }
    unplug(gone);
    await(ports);

    var evicted = new ArrayList<Plug>();
    for (Machine port : ports) {
      Machine neighbour =
          pick(ports.stream().filter(each -> each.switchName().equals(port.switchName())).toList());
      Optional<Plug> neighbours = of(neighbour).filter(plug -> !unsent.containsKey(plug));
      if (of(port).isPresent() || evicted.stream().map(poses::get).anyMatch(port::equals)) {
        continue;
      }
      if (chance(8)) {
        add(port.switchName(), NO_LABEL, port, port.ofport());
      } else if (chance(6) && neighbours.isPresent() && neighbour.enabled()) {
        evicted.add(neighbours.get());
        relabel(neighbours.get(), port.label(), neighbour);
        cases.accept("relabelled");
      } else if (chance(3) && !neighbour.equals(port)) {
        add(port.switchName(), port.label(), port, neighbour.ofport());
        cases.accept("at another port's ofport");
      } else {
        add(port.switchName(), port.label(), port, 0);
      }
    }
    Machine port = pick(ports);
    String elsewhere = pick(fabric.switches().names());
    if (find(elsewhere, port.label()).isEmpty() && !elsewhere.equals(port.switchName())) {
      add(elsewhere, port.label(), port, pick(ports).ofport());
    }
    Machine victim = pick(ports);
    Optional<Plug> unlabelled = of(victim).filter(plug -> !unsent.containsKey(plug));
    if (chance(4) && unlabelled.isPresent() && victim.enabled()) {
      evicted.add(unlabelled.get());
      relabel(unlabelled.get(), NO_LABEL, victim);
    }
    List<Plug> changed = List.copyOf(unsent.keySet());
    send();
    // A number that is still asked for would change hands at some later time.
    changed.forEach(plug -> unsent.put(plug, List.of("ofport_request=[]")));
    sendPlainly();
    await(ports);
    // A port's "up" says nothing of the interface that it lost, so look at that on the switch.
    awaitMapped("relabelled interfaces that keep their label", evicted);
  }

  private void add(String switchName, String label, Machine pose, int ofport) {
    var plug = new Plug(switchName, "vm" + devices++);
    var settings = new ArrayList<String>();
    if (ofport > 0) {
      settings.add(Fabric.at(ofport));
    }
    if (!label.equals(NO_LABEL)) {
      settings.add(Fabric.labelled(label));
    }
    labels.put(plug, label);
    poses.put(plug, pose);
    unsent.put(plug, settings);
  }

  private void relabel(Plug plug, String label, Machine was) {
    labels.put(plug, label);
    poses.put(plug, was);
    unsent.put(plug, List.of(label.equals(NO_LABEL) ? "external_ids={}" : Fabric.labelled(label)));
  }

  private void send() {
    Map<Plug, Integer> before = fabric.numbers();
    fabric.plug(unsent);
    unsent.clear();
    fabric.settleNumbers();
    Map<Plug, Integer> after = fabric.numbers();
    // A port that was up stays so until the agent has noticed its new number.
    List<Plug> renumbered =
        labels.keySet().stream()
            .filter(plug -> !Objects.equals(before.get(plug), after.get(plug)))
            .toList();
    awaitMapped("renumbered interfaces that lack their label", renumbered);
  }

  private void awaitMapped(String what, List<Plug> plugs) {
    awaitNone(
        what, () -> plugs.stream().filter(plug -> !fabric.mapped(plug, labels.get(plug))).toList());
  }

  /** Waits until exactly those of the ports are up that are enabled and have an interface. */
  private void await(List<Machine> ports) {
    awaitNone(
        "ports that are wrongly up or down",
        () -> {
          Intent now = Intent.read(client);
          return ports.stream()
              .map(port -> now.labelled(port.label()).orElseThrow())
              .filter(port -> port.up() != (port.enabled() && of(port).isPresent()))
              .map(Machine::port)
              .toList();
        });
  }

  private static void awaitNone(String what, Supplier<List<?>> wrong) {
    if (!Waiting.until(Duration.ofMinutes(1), () -> wrong.get().isEmpty())) {
      assertThat(wrong.get()).as(what).isEmpty();
    }
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private boolean chance(int oneIn) {
    return random.nextInt(oneIn) == 0;
  }
}
