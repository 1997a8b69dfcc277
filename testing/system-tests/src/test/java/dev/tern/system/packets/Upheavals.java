package dev.tern.system.packets;

import static dev.tern.system.packets.Intent.text;
import static dev.tern.system.packets.Wires.SHARED;

import dev.tern.system.Rack;
import dev.tern.system.packets.Datagram.End;
import dev.tern.system.packets.Datagram.Kind;
import dev.tern.system.packets.Intent.Machine;
import dev.tern.system.packets.Wires.Heard;
import dev.tern.system.stacks.Site;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * Two tenants with the same inside addresses, and the seeded steps that befall them. Each step is
 * over when it returns. A live migration takes three, and others come between them.
 */
final class Upheavals {
  static final List<Integer> SERVICES = List.of(2001, 2002);
  private static final List<String> TENANTS = List.of("red", "blue");
  private static final List<String> GUESTS = List.of("a1", "a2", "a3", "b1");
  private static final List<String> FLOATING = List.of("f1", "f2");

  /** An unfiltered port, whose packets show when the agents have done their part. */
  private static final String WITNESS = "witness";

  /** The tenant whose way out is never taken away. */
  private static final String STEADY = "steady";

  private final Site site;
  private final Wires wires;
  private final Random random;
  private final Consumer<String> forgetting;
  private final Map<String, String> running = new HashMap<>();
  private final Map<String, String> announcers = new HashMap<>();
  private final Map<String, List<String>> rules = new HashMap<>();
  private final List<String> story = new ArrayList<>();
  private String gateway = Wires.GATEWAYS.getFirst();
  private Journeys model;

  /**
   * @param forgetting is told of each switch that loses its tracked connections
   */
  Upheavals(Site site, Wires wires, Random random, Consumer<String> forgetting) {
    this.site = site;
    this.wires = wires;
    this.random = random;
    this.forgetting = forgetting;
    failOver();
    for (String tenant : List.of(STEADY, "red", "blue")) {
      site.tenant(tenant);
      toggleWayOut(tenant);
      create(tenant, WITNESS, "'subnet':'b','ip':'10.0.2.99','filtered':false");
    }
    for (String tenant : TENANTS) {
      GUESTS.forEach(name -> change("put", "security_group", tenant, name, "'rules':[]"));
      for (String name : GUESTS) {
        var own = new ArrayList<>(Stream.generate(this::rule).limit(3).toList());
        own.add("{'direction':'egress','protocol':'%s'}".formatted(pick(List.of("tcp", "udp"))));
        own.add("{'direction':'ingress','port_min':2001,'protocol':'tcp'}");
        allow(tenant, name, own);
        createGuest(tenant, name, freeAddress(tenant, name));
      }
      FLOATING.forEach(name -> refloat(tenant, name));
      handOver(tenant);
    }
    awaitNextHop();
  }

  Journeys model() {
    return model;
  }

  List<String> story() {
    return story;
  }

  List<Machine> guests() {
    return model.intent().machines().stream().filter(port -> GUESTS.contains(port.name())).toList();
  }

  void step(int number) {
    story.add("\nstep " + number + ":");
    String tenant = pick(TENANTS);
    Machine guest = port(tenant, pick(GUESTS));
    switch (random.nextInt(24)) {
      case 0, 1 -> migrateCold(guest);
      case 2, 3, 4 -> migrateLive(guest);
      case 5, 6, 7 -> migrateLive(migrating().orElse(guest));
      case 8, 9 -> failOver();
      case 10, 11 -> forget(pick(Rack.SWITCHES));
      case 12 -> restart(pick(Rack.SWITCHES));
      case 13 -> readdress(guest);
      case 14 -> replace(guest);
      case 15, 16 -> refloat(tenant, pick(FLOATING));
      case 17 -> toggleWayOut(TENANTS.stream().filter(this::shutIn).findFirst().orElse(tenant));
      case 18, 19 -> handOver(tenant);
      default -> regroup(tenant);
    }
    awaitNextHop();
  }

  private Optional<Machine> migrating() {
    return guests().stream().filter(port -> port.port().hasNonNull("migrating_to")).findFirst();
  }

  private void migrateCold(Machine guest) {
    String destination = elsewhere(guest);
    patch(guest, "'switch':'%s','migrating_to':null".formatted(destination));
    running.put(guest.label(), destination);
    wires.plug(guest.label(), destination);
  }

  private void migrateLive(Machine guest) {
    String destination = text(guest.port(), "migrating_to");
    if (destination.isEmpty()) {
      destination = elsewhere(guest);
      patch(guest, "'migrating_to':'%s'".formatted(destination));
      wires.plug(guest.label(), destination);
    } else if (destination.equals(model.switchOf(guest))) {
      patch(guest, "'switch':'%s'".formatted(destination));
    } else if (random.nextInt(5) == 0) {
      patch(guest, "'migrating_to':null");
    } else {
      story.add("%s/%s runs on %s".formatted(guest.tenant(), guest.name(), destination));
      running.put(guest.label(), destination);
      wires.arrive(guest, destination);
    }
  }

  private String elsewhere(Machine guest) {
    return pick(Rack.SWITCHES.stream().filter(at -> !at.equals(guest.switchName())).toList());
  }

  /** With one switch in the list, a slow machine sets off no failover of its own. */
  private void failOver() {
    gateway = Wires.GATEWAYS.get(1 - Wires.GATEWAYS.indexOf(gateway));
    install(
        "{'op':'put','kind':'external_network','name':'public','cidr':'%s','down_switches':[],'switches':['%s']}"
            .formatted(Journeys.EXTERNAL, gateway));
  }

  private void forget(String switchName) {
    story.add(switchName + " forgets");
    site.rack().appctl(switchName, "dpctl/flush-conntrack");
    forgetting.accept(switchName);
  }

  private void restart(String switchName) {
    if (random.nextBoolean()) {
      story.add(switchName + " restarts");
      // The rules must be the same afterwards, so Tern may have no migration left to tidy up.

      site.install(
          guests().stream()
              .map(port -> op("patch", "port", port.tenant(), port.name(), "'migrated_from':null"))
              .collect(Collectors.joining(",")));
      site.restart(switchName);
      forgetting.accept(switchName);
    } else {
      story.add("the agent of " + switchName + " restarts");
      site.withoutAgent(switchName, () -> {});
    }
  }

  private void readdress(Machine guest) {
    patch(guest, "'ip':'%s'".formatted(freeAddress(guest.tenant(), guest.name())));
  }

  /** There are few, so that each soon passes to another port. */
  private String freeAddress(String tenant, String name) {
    String prefix = name.startsWith("a") ? "10.0.1." : "10.0.2.";
    return free(prefix, 2, 4, ip -> model.holders(tenant, ip).findAny().isPresent());
  }

  private String freeOutsideAddress() {
    return free(
        "203.0.113.",
        10,
        8,
        ip ->
            model.intent().resources().stream()
                .anyMatch(each -> ip.equals(text(each, "ip") + text(each, "external_ip"))));
  }

  private String free(String prefix, int lowest, int count, Predicate<String> taken) {
    Stream<String> all = IntStream.range(lowest, lowest + count).mapToObj(host -> prefix + host);
    return pick(all.filter(taken.negate()).toList());
  }

  /** Another port gets its address. */
  private void replace(Machine guest) {
    floatingIpOf(guest)
        .ifPresent(name -> change("delete", "floating_ip", guest.tenant(), name, ""));
    change("delete", "port", guest.tenant(), guest.name(), "");
    createGuest(guest.tenant(), guest.name(), guest.ip());
    if (guest.label().equals(announcers.get(guest.tenant()))) {
      handOver(guest.tenant());
    }
  }

  private Optional<String> floatingIpOf(Machine guest) {
    return model
        .intent()
        .all(guest.tenant(), "floating_ip")
        .filter(each -> text(each, "port").equals(guest.name()))
        .map(each -> text(each, "name"))
        .findAny();
  }

  /** Gives a floating IP another port, and at times another address. */
  private void refloat(String tenant, String name) {
    if (shutIn(tenant)) {
      toggleWayOut(tenant);
      return;
    }
    Optional<JsonNode> old =
        model
            .intent()
            .all(tenant, "floating_ip")
            .filter(each -> text(each, "name").equals(name))
            .findAny();
    String ip =
        old.filter(_ -> random.nextBoolean())
            .map(each -> text(each, "ip"))
            .orElseGet(this::freeOutsideAddress);
    String port =
        pick(GUESTS.stream().filter(each -> floatingIpOf(port(tenant, each)).isEmpty()).toList());
    change(
        "put",
        "floating_ip",
        tenant,
        name,
        "'external_network':'public','ip':'%s','port':'%s'".formatted(ip, port));
  }

  private boolean shutIn(String tenant) {
    return !model.intent().get(tenant, "router", "r").hasNonNull("external_network");
  }

  private void toggleWayOut(String tenant) {
    observe();
    String fields =
        shutIn(tenant) || random.nextBoolean()
            ? "'external_network':'public','external_ip':'%s'".formatted(freeOutsideAddress())
            : "'external_network':null";
    change("patch", "router", tenant, "r", fields);
  }

  /** Another port announces the shared address. At times its owner gives it up first. */
  private void handOver(String tenant) {
    Optional<Machine> owner = model.intent().labelled(announcers.getOrDefault(tenant, ""));
    Machine next =
        pick(
            Stream.of("a1", "a2", "a3")
                .map(name -> port(tenant, name))
                .filter(port -> !owner.equals(Optional.of(port)))
                .toList());
    owner
        .filter(_ -> random.nextInt(3) == 0)
        .ifPresent(port -> patch(port, "'allowed_address_pairs':[]"));
    patch(next, "'allowed_address_pairs':[{'ip':'%s'}]".formatted(SHARED));
    story.add("%s/%s announces".formatted(tenant, next.name()));
    announcers.put(tenant, next.label());
    // An agent that is starting hears nothing, so the guest repeats itself, as keepalived does.
    Site.await(
        "only the owner gets the shared address's packets, after " + story,
        () -> {
          wires.announce(model, next);
          List<Heard> heard = witness(tenant, SHARED);
          return heard.stream().anyMatch(each -> isTapOf(next, each))
              && heard.stream().allMatch(each -> isTapOf(next, each));
        });
  }

  private boolean isTapOf(Machine port, Heard heard) {
    return heard.plug().equals(wires.tap(port, heard.plug().switchName()));
  }

  private void awaitNextHop() {
    Site.await(
        "the gateway knows its next hop, after " + story,
        () -> !witness(STEADY, Wires.FAR).isEmpty());
  }

  private List<Heard> witness(String tenant, String target) {
    Machine port = port(tenant, WITNESS);
    var packet = new Datagram(Kind.UDP, port.end(9), new End("", target, 9), Datagram.TTL);
    return wires.send(wires.frames(model, Optional.of(port), packet));
  }

  /** Revokes a rule of each guest, or grants one, or both. */
  private void regroup(String tenant) {
    for (String name : GUESTS) {
      var own = new ArrayList<>(rules.get(tenant + name));
      if (random.nextInt(6) < own.size()) {
        own.remove(random.nextInt(own.size()));
      }
      if (random.nextInt(8) > own.size()) {
        own.add(rule());
      }
      allow(tenant, name, own);
    }
  }

  private String rule() {
    String protocol = ",'protocol':'%s'".formatted(pick(List.of("tcp", "udp")));
    return "{'direction':'%s'%s%s}"
        .formatted(
            pick(List.of("ingress", "egress")),
            pick(List.of("", protocol, protocol + ",'port_min':" + pick(SERVICES))),
            pick(
                List.of(
                    "",
                    "",
                    "",
                    ",'remote_cidr':'%s'".formatted(pick(List.of("10.0.1.0/24", "192.0.0.0/2"))),
                    ",'remote_group':'%s'".formatted(pick(GUESTS)))));
  }

  private void allow(String tenant, String name, List<String> own) {
    rules.put(tenant + name, own);
    String witness = "{'direction':'ingress','remote_cidr':'10.0.2.99/32'}";
    List<String> all = Stream.concat(own.stream(), Stream.of(witness)).distinct().toList();
    change("put", "security_group", tenant, name, "'rules':" + all);
  }

  private void createGuest(String tenant, String name, String ip) {
    create(
        tenant,
        name,
        "'subnet':'%s','ip':'%s','security_groups':['%s']".formatted(name.charAt(0), ip, name));
  }

  private void create(String tenant, String name, String fields) {
    String switchName = pick(Rack.SWITCHES);
    change("put", "port", tenant, name, fields + ",'switch':'%s'".formatted(switchName));
    String label = port(tenant, name).label();
    running.put(label, switchName);
    wires.plug(label, switchName);
  }

  private Machine port(String tenant, String name) {
    return model.intent().named(tenant, name).orElseThrow();
  }

  private void patch(Machine port, String fields) {
    change("patch", "port", port.tenant(), port.name(), fields);
  }

  private void change(String op, String kind, String tenant, String name, String fields) {
    install(op(op, kind, tenant, name, fields));
  }

  private static String op(String op, String kind, String tenant, String name, String fields) {
    return "{'op':'%s','kind':'%s','tenant':'%s','name':'%s'%s}"
        .formatted(op, kind, tenant, name, fields.isEmpty() ? "" : "," + fields);
  }

  private void install(String op) {
    story.add(op.replaceAll("'(op|kind|tenant|name|direction|protocol)':|'", ""));
    site.install(op);
    observe();
  }

  private void observe() {
    model = new Journeys(Intent.read(site.client()), running, announcers);
  }

  <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
