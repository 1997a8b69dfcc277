package dev.tern.system.model;

import static dev.tern.system.model.Intent.text;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.client.RefusedException;
import dev.tern.node.Json;
import dev.tern.system.Fabric;
import dev.tern.system.Fabric.Plug;
import dev.tern.system.Rack;
import dev.tern.system.model.Intent.Machine;
import dev.tern.system.stacks.Site;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** The cluster under test, and the facts about it that verdicts rest on. */
public final class World {
  public static final String GATEWAY_MAC = "02:74:72:00:00:00";
  public static final String SHARED_MACS = "0e:74";

  /** No network of a run has a smaller MTU. */
  public static final int LEAST_MTU = 1280;

  /** Is told what the switches' trackers may have lost. */
  interface Listener {
    void changed();

    /**
     * Some stations of a switch may have lost their connections.
     *
     * @param surely whether the switch is known to have nothing left of these stations
     */
    void forgot(String switchName, Predicate<String> stationName, boolean surely);
  }

  /**
   * A line of the run's story.
   *
   * @param tenants the only ones that it concerns, or none for all
   */
  record Event(int round, String text, List<String> tenants) {}

  /** For upheavals alone, so that no packet's fate changes what befalls the cluster. */
  public final Random random;

  final SortedMap<String, Integer> cases = new TreeMap<>();
  final List<Event> story = new ArrayList<>();
  final Health health;
  int round;
  List<String> firstScripts = Conversation.FIRST_SCRIPTS;
  List<String> scripts = Conversation.SCRIPTS;

  private final long seed;
  private final Site site;
  private final List<Feature> features;
  private final Listener listener;
  private final Plugging plugging;
  private final Ledger ledger;
  private final Map<String, Intent> held = new HashMap<>();
  private final Set<String> agentless = new HashSet<>();
  private final Map<String, String> moved = new HashMap<>();
  private final Map<String, Machine> lastSeen = new HashMap<>();
  private final Map<Object, Object> claims = new HashMap<>();

  /** In the order in which they began. */
  private final List<Tenure> tenures = new ArrayList<>();

  private JsonNode lastGroup = Json.MAPPER.valueToTree(1);
  private Intent intent;

  World(Site site, long seed, List<Feature> features, Listener listener) {
    this.site = site;
    this.seed = seed;
    this.features = features;
    this.listener = listener;
    random = new Random(seed);
    var fabric = new Fabric(site.rack());
    plugging = new Plugging(site.client(), fabric, random, this::note);
    ledger = new Ledger(this, fabric);
    health = new Health(this, site.client());
    intent = Intent.read(site.client());
  }

  public Site site() {
    return site;
  }

  public Plugging plugging() {
    return plugging;
  }

  public Ledger ledger() {
    return ledger;
  }

  public List<String> switches() {
    return Rack.SWITCHES;
  }

  List<Feature> features() {
    return features;
  }

  public <T> Stream<T> features(Class<T> role) {
    return features.stream().filter(role::isInstance).map(role::cast);
  }

  public <T> T feature(Class<T> type) {
    return features(type).findFirst().orElseThrow();
  }

  /** What has been saved. */
  public Intent intent() {
    return intent;
  }

  /** What a switch holds. */
  public Intent view(String switchName) {
    return held.getOrDefault(switchName, intent);
  }

  public boolean lagging() {
    return !held.isEmpty();
  }

  public boolean lags(String switchName) {
    return held.containsKey(switchName);
  }

  public boolean hasAgent(String switchName) {
    return !agentless.contains(switchName);
  }

  /** Whether every switch is up to date, and has its agent. */
  public boolean calm() {
    return held.isEmpty() && agentless.isEmpty();
  }

  Machine lastSeen(String label) {
    return lastSeen.get(label);
  }

  /** The switch on which a port's guest runs. */
  public String runsOn(Machine port) {
    return moved.getOrDefault(port.label(), lastSeen(port.label()).switchName());
  }

  /** Whether the guest has announced itself at the destination of a live migration. */
  boolean switchedOver(Machine port) {
    return moved.containsKey(port.label());
  }

  /** The guest of a migrating port goes on at its destination, and says so as QEMU does. */
  public void switchOver(Machine port) {
    plugging.announce(port.places().getLast(), port);
    moved.put(port.label(), port.places().getLast());
    tell(port + " runs on " + runsOn(port));
    listener.changed();
  }

  /** Says who speaks from now on in a new conversation, and in an open one: C and S, in order. */
  public void dictate(String first, String later) {
    firstScripts = List.of(first);
    scripts = List.of(later);
  }

  /** Has the conversations take in a fact that a feature keeps. */
  public void observe() {
    listener.changed();
  }

  /** The port that an interface belongs to, if that may send from this end. */
  public Optional<Machine> admitted(Plug plug, Family family, Packet.End from, String protocol) {
    Intent view = view(plug.switchName());
    Optional<Machine> port = plugging.owner(plug, view);
    if (port.isEmpty()) {
      note(plugging.mistake(plug, view));
    } else if (!port.get().enabled()) {
      note("from a disabled port");
    } else if (port.get().open()) {
      return port;
    } else if (!from.mac().equals(port.get().mac())) {
      note("spoofed MAC");
    } else if (!from.address().equals(port.get().address(family))
        && port.get().pairs(family).stream()
            .noneMatch(each -> Range.within(from.address(), each))) {
      note("spoofed " + protocol);
    } else {
      return port;
    }
    return Optional.empty();
  }

  // Changes

  /** An operation, with its further fields as JSON in single quotes. */
  public static String op(String op, String kind, String tenant, String name, String fields) {
    return "{'op':'%s','kind':'%s','tenant':'%s','name':'%s'%s}"
        .formatted(op, kind, tenant, name, fields.isEmpty() ? "" : "," + fields);
  }

  public void patch(Machine port, String fields) {
    change(op("patch", "port", port.tenant(), port.name(), fields));
  }

  /** Saves operations as one change, and waits until each switch has it or is held back. */
  public void change(String... ops) {
    change(Json.MAPPER.readTree("[" + String.join(",", ops).replace('\'', '"') + "]"));
  }

  /** For a random change, which may well be invalid. */
  public void offer(JsonNode ops) {
    try {
      change(ops);
    } catch (RefusedException refused) {
      assertThat(refused.status()).isIn(400, 404, 409);
    }
  }

  private void change(JsonNode ops) {
    JsonNode saved = site.client().change(List.copyOf(ops.values()));

    awaitInstalled(saved.get("group"));
    List<String> tenants =
        ops.valueStream()
            .map(op -> text(op, text(op, "kind").equals("tenant") ? "name" : "tenant"))
            .toList();
    story.add(new Event(round, brief(ops), tenants.contains("") ? List.of() : tenants));
    intent = intent.after(site.client(), name -> tenants.contains(name) || tenants.contains(""));
    intent.machines().forEach(port -> lastSeen.put(port.label(), port));
    List<Tenure> now = intent.machines().stream().flatMap(Machine::tenures).toList();
    tenures.retainAll(now);
    now.stream().filter(each -> !tenures.contains(each)).forEach(tenures::add);
    features.forEach(feature -> feature.saved(this));
    moved.entrySet().removeIf(each -> !lastSeen(each.getKey()).places().contains(each.getValue()));
    listener.changed();
  }

  private void awaitInstalled(JsonNode group) {
    lastGroup = group;
    String path =
        "/v1/groups/%s?wait=installed&timeout=%s".formatted(group, lagging() ? "10ms" : "1s");
    Site.await(
        "every switch that is not held back has group " + group,
        () -> {
          JsonNode answer = site.client().get(path);
          JsonNode pending = answer.path("pending_switches");
          return answer.get("installed").asBoolean()
              || (!pending.isEmpty() && pending.valueStream().allMatch(at -> lags(at.asString())));
        });
    site.forgetCachedVerdicts();
  }

  // Faults

  /** Keeps a switch at the rules that it has, during the work. */
  public void holdBack(String switchName, Runnable work) {
    tell(switchName + " is held back");
    Intent before = intent;
    site.rack().call("hold_controllers", switchName, true);
    held.put(switchName, before);
    try {
      work.run();
    } finally {
      site.rack().call("hold_controllers", switchName, false);
      held.remove(switchName);
    }
    tell(switchName + " catches up");
    awaitInstalled(lastGroup);
    // A port that has left and come back has another seat, which this switch learns only now.
    listener.forgot(switchName, name -> !ofport(before, name).equals(ofport(intent, name)), false);
    listener.changed();
  }

  private static Optional<Integer> ofport(Intent view, String label) {
    return view.labelled(label).map(Machine::ofport);
  }

  public void withoutAgent(String switchName, Runnable work) {
    tell("the agent of " + switchName + " is killed");
    agentless.add(switchName);
    site.withoutAgent(switchName, work);
    agentless.remove(switchName);
    tell("the agent of " + switchName + " starts");
  }

  /** These ports and outside addresses have new zones, on whatever switch. */
  public void renewed(List<String> stationNames) {
    switches().forEach(each -> listener.forgot(each, stationNames::contains, true));
  }

  /** Of the ports that share this one's address, the last to come. It is "" for its own. */
  String lastHolder(Machine port, Family family, String address) {
    return intent
        .live(port.tenant(), port.network())
        .filter(_ -> !address.equals(port.address(family)))
        .flatMap(Machine::tenures)
        .filter(each -> family.has(each.pair()) && Range.within(address, each.pair()))
        .max(Comparator.comparingInt(tenures::indexOf))
        .map(Tenure::toString)
        .orElse("");
  }

  /** The switch has lost its tracked connections. */
  public void forgot(String switchName, String how) {
    tell(switchName + " " + how);
    listener.forgot(switchName, _ -> true, true);
  }

  // Bookkeeping

  /** Returns whether nobody else has claimed this before. */
  public boolean claim(Object thing, Object owner) {
    return claims.computeIfAbsent(thing, _ -> owner).equals(owner);
  }

  /** Counts a case that the run has met. */
  public void note(String name) {
    cases.merge(name, 1, Integer::sum);
  }

  static String brief(JsonNode json) {
    return json.toString().replaceAll("\"(op|kind|tenant|name|direction|protocol)\":|\"", "");
  }

  public void tell(String event) {
    story.add(new Event(round, event, List.of()));
  }

  public AssertionError failure(String what) {
    return new AssertionError("-Dtern.seed=%d: in round %d, %s".formatted(seed, round, what));
  }

  public <T> T pick(List<T> choices) {
    return pick(random, choices);
  }

  public static <T> T pick(Random random, List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  public static <T> Optional<T> any(Random random, Stream<T> choices) {
    return Optional.of(choices.toList())
        .filter(all -> !all.isEmpty())
        .map(all -> pick(random, all));
  }
}
