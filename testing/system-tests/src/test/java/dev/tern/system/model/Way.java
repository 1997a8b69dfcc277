package dev.tern.system.model;

import dev.tern.system.Fabric.Plug;
import dev.tern.system.model.Intent.Machine;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import tools.jackson.databind.JsonNode;

/**
 * Where a packet is led, whatever the groups say. The features lead it from stage to stage, and
 * each switch goes by the intent that it holds. A packet that nobody leads on is dropped.
 */
public final class Way {
  public enum Stage {
    /** A port has sent it, as itself or as one of its pairs. */
    SENT,
    /** It is at {@link #router}. */
    ROUTING,
    /** It is for whoever has {@link #nextHop} on {@link #network}. */
    RESOLVING,
    /** It is at its router's gateway, and still has its inside source. */
    LEAVING,
    /** It is at that gateway, and has an outside source. */
    LEFT,
    /** It is for an outside address, which this switch may serve. */
    ENTERING,
    /** A physical machine has sent it on a VLAN. */
    ON_A_SEGMENT,
    /** It is for a port that holds the address of balancers. */
    BALANCING,
    /** A port has sent it, on a connection that came through a balancer. */
    ANSWERING
  }

  public final World world;

  /** An end with no port is outside. */
  public final Optional<Machine> sender;

  public final Plug entry;
  public final Packet sent;

  /** The inside address that a router's address may take it to, as a reply. */
  public final Optional<String> asker;

  public Stage stage = Stage.SENT;
  public Packet packet;

  /** The switch that has it. */
  public String at;

  public String tenant = "";
  public String router = "";
  public String network = "";
  public String nextHop = "";

  /** The networks on which the two ends' switches see the other end, or "" for the outside. */
  public String seenOn = "";

  public String cameFrom = "";

  /** The least MTU that it is measured against. */
  public int mtu = Integer.MAX_VALUE;

  public Optional<Machine> receiver = Optional.empty();

  /** The machine that it is for, if it ends on a VLAN. */
  public Optional<Party.Neighbour> neighbour = Optional.empty();

  /** The MAC at which its receiver knows its source, if that is not the frame's. */
  public Optional<String> answerAt = Optional.empty();

  /** The ports that may get an error for its source, and whether its sender must. */
  public List<Machine> told;

  public boolean senderIsTold = true;

  /** False for a copy, and where the manual allows a loss. */
  public boolean promised = true;

  /** Whether its first fragment is dropped, while the others may go on. */
  public boolean beheaded;

  /** Whether the sender's own switch answers it. */
  public boolean answered;

  /** The choice by which a balancer sends it this way. */
  public Optional<Draw> draw = Optional.empty();

  /** What its sender's and its receiver's rules see, if a balancer lies between them. */
  public Optional<Service> sentAs = Optional.empty();

  public Optional<Service> receivedAs = Optional.empty();

  /** Whether it is a member's answer, taken for a packet of that member's own. */
  public boolean bare;

  /** Whether it is from a member's target port, so that it could be such an answer. */
  public boolean fromATarget;

  /** Whether it is a trace's, which takes some port to have an address that none has announced. */
  public boolean guessing;

  /** In pairs. The two of a pair vouch for each other. */
  public final List<Station> stations = new ArrayList<>();

  /** Whether it was dropped after it was measured. */
  boolean lost;

  final Set<String> tags = new HashSet<>();
  final Set<String> measurers = new HashSet<>();
  private Optional<String> reader = Optional.empty();
  private final Set<String> switches = new HashSet<>();
  private final Set<String> tenants = new HashSet<>();

  private Way(
      World world, Optional<Machine> sender, Plug entry, Packet sent, Optional<String> asker) {
    this.world = world;
    this.sender = sender;
    this.entry = entry;
    this.sent = sent;
    this.asker = asker;
    packet = sent;
    told = sender.stream().toList();
    at = entry.switchName();
    switches.add(at);
  }

  /** All the ways that a packet takes. */
  public static List<Way> of(World world, Party party, Packet packet, Optional<String> asker) {
    return of(world, party, packet, asker, Stage.SENT);
  }

  static List<Way> of(
      World world, Party party, Packet packet, Optional<String> asker, Stage first) {
    return party.plugs(world).stream()
        .flatMap(plug -> from(world, plug, packet, asker, first, /* guessing= */ false).stream())
        .toList();
  }

  /** Those that a trace takes it to have. */
  static List<Way> guessed(
      World world, Party party, Packet packet, Optional<String> asker, Stage first) {
    return party.plugs(world).stream()
        .flatMap(plug -> from(world, plug, packet, asker, first, /* guessing= */ true).stream())
        .toList();
  }

  private static List<Way> from(
      World world,
      Plug plug,
      Packet packet,
      Optional<String> asker,
      Stage first,
      boolean guessing) {
    if (packet.family().unrouted().stream()
            .anyMatch(
                range ->
                    Range.within(packet.from().address(), range)
                        || Range.within(packet.to().address(), range))
        && world.features().stream().noneMatch(each -> each.switchesNearby(world, plug, packet))) {
      world.note("an address of the link");
      return List.of();
    }
    if (world.plugging().uplinks().contains(plug)) {
      return new Way(world, Optional.empty(), plug, packet, asker).onward(Stage.ENTERING);
    }
    if (Trunks.vlanOf(plug).isPresent()) {
      return new Way(world, Optional.empty(), plug, packet, asker).onward(Stage.ON_A_SEGMENT);
    }
    Optional<Machine> sender = world.admitted(plug, packet.family(), packet.from(), "IP");
    if (sender.isEmpty()) {
      return List.of();
    }
    var way = new Way(world, sender, plug, packet, asker);
    way.guessing = guessing;
    way.enter(sender.get().tenant());
    way.network = way.seenOn = way.cameFrom = sender.get().network();
    way.stations.add(Station.of(sender.get(), way.at));
    return way.onward(first);
  }

  public List<Way> onward(Stage next) {
    stage = next;
    for (Feature feature : world.features()) {
      Optional<List<Way>> ways = feature.lead(this);
      if (ways.isPresent()) {
        return ways.get();
      }
    }
    return dropped("nowhere to go from " + next);
  }

  public List<Way> dropped(String why) {
    world.note(why);
    // It has been measured already, wherever it would have gone.
    promised = false;
    lost = true;
    return bounces() ? List.of(this) : List.of();
  }

  public Way fork() {
    var copy = new Way(world, sender, entry, sent, asker);
    copy.stage = stage;
    copy.packet = packet;
    copy.at = at;
    copy.tenant = tenant;
    copy.router = router;
    copy.network = network;
    copy.nextHop = nextHop;
    copy.seenOn = seenOn;
    copy.cameFrom = cameFrom;
    copy.mtu = mtu;
    copy.told = told;
    copy.senderIsTold = senderIsTold;
    copy.beheaded = beheaded;
    copy.answerAt = answerAt;
    copy.promised = promised;
    copy.draw = draw;
    copy.sentAs = sentAs;
    copy.receivedAs = receivedAs;
    copy.bare = bare;
    copy.guessing = guessing;
    copy.fromATarget = fromATarget;
    copy.reader = reader;
    copy.stations.addAll(stations);
    copy.tags.addAll(tags);
    copy.measurers.addAll(measurers);
    copy.switches.addAll(switches);
    copy.tenants.addAll(tenants);
    return copy;
  }

  /** What the switch that has it believes. */
  public Intent view() {
    return world.view(at);
  }

  public Family family() {
    return packet.family();
  }

  /** A resource's field, for this packet's family. */
  public String field(JsonNode resource, String name) {
    return Intent.text(resource, family().field(name));
  }

  public Way tag(Feature path) {
    tags.add(path.name());
    return this;
  }

  /** It counts for this path alone, so that the others must be drawn without it too. */
  public void tagOnly(Feature path) {
    tags.forEach(other -> world.note(path.name() + " and " + other));
    tags.clear();
    tag(path);
  }

  public void enter(String owner) {
    tenant = owner;
    tenants.add(owner);
  }

  /** This switch's agent cuts up what is longer, or tells the sender. */
  public void measure(int most) {
    mtu = Math.min(mtu, most);
    measurers.add(at);
  }

  /** This switch balances it. Its agent must read the ports of a fragment or an error. */
  public void balance(Service service) {
    sentAs = Optional.of(service);
    reader = Optional.of(at);
  }

  public boolean balanced() {
    return sentAs.isPresent();
  }

  /** Whether the two part at a balancer's choice. Two gateways each make their own. */
  boolean excludes(Way other) {
    return entry.equals(other.entry) && !draw.equals(other.draw);
  }

  boolean drewItself() {
    return balanced()
        && !translated()
        && sender.map(Machine::label).equals(receiver.map(Machine::label));
  }

  /** Takes it to another switch, and says whether that knows the same tenant. */
  public boolean travel(String switchName) {
    long era = view().era(tenant);
    at = switchName;
    switches.add(at);
    return view().era(tenant) == era;
  }

  /**
   * Takes it to the port's switch, which looks the MAC up for itself. A migrating port gets it on
   * both its switches, and a switch that the port has left by a live migration passes it on.
   */
  public List<Way> deliver(Machine port) {
    if (port.isFront()) {
      return onward(Stage.BALANCING);
    }
    packet = packet.framed(packet.from().mac(), port.mac());
    Optional<Machine> there = travel(port.switchName()) ? addressee() : Optional.empty();
    if (there.filter(found -> found.servedBy(at)).isEmpty()) {
      return dropped("to a port that has left");
    }
    var ways = new ArrayList<Way>();
    boolean relays = there.get().migrating() || !there.get().switchName().equals(at);
    for (String place : relays ? world.switches() : List.of(at)) {
      Way copy = fork();
      Optional<Machine> found = copy.travel(place) ? copy.addressee() : Optional.empty();
      if (found.filter(each -> each.places().contains(place)).isEmpty()) {
        continue;
      }
      boolean itself =
          !translated()
              && !balanced()
              && sender.map(Machine::label).equals(found.map(Machine::label));
      if (itself && !relays && place.equals(entry.switchName())) {
        return dropped("back to its sender");
      }
      copy.receiver = found;
      copy.stations.add(Station.of(found.get(), place));
      copy.promised &=
          !itself
              && place.equals(world.runsOn(found.get()))
              && (place.equals(found.get().switchName()) || world.switchedOver(found.get()))
              && (place.equals(at) || found.get().places().equals(there.get().places()));
      ways.add(copy);
    }
    return ways.isEmpty() ? dropped("to a port that has left") : ways;
  }

  private Optional<Machine> addressee() {
    return view()
        .live(tenant, network)
        .filter(each -> each.mac().equals(packet.to().mac()))
        .findAny();
  }

  /** Where it comes out, if anything is plugged in there. */
  public Optional<Plug> exit() {
    if (neighbour.isPresent()) {
      return Optional.of(world.plugging().trunks().plug(at, neighbour.get().vlan()));
    }
    return answered
        ? Optional.of(entry)
        : world.plugging().find(at, receiver.map(Machine::label).orElse(Plugging.UPLINK));
  }

  /** Who gets it. */
  Party end() {
    return receiver.<Party>map(Party.Guest::new).or(() -> neighbour).orElse(new Party.Outside());
  }

  public boolean translated() {
    return !stations.stream().allMatch(Station::isPort);
  }

  /** Whether the switches on the way agree on its tenants' addresses and routes. */
  boolean agreed() {
    return !world.lagging()
        || tenants.stream()
            .allMatch(
                owner ->
                    switches.stream().map(each -> world.view(each).shape(owner)).distinct().count()
                        == 1);
  }

  boolean renumbers() {
    return translated() && packet.body().mayBeRenumbered();
  }

  boolean tooLarge() {
    return sent.longestPiece() > mtu;
  }

  /** Whether its sender is told of the MTU, and the packet goes no further. */
  boolean bounces() {
    return tooLarge() && !(sent.cutting().allowed() && family().isCutOnTheWay());
  }

  /** Whether those that measure it can reach its sender, which may have moved while one lags. */
  boolean leadsBack() {
    String here = entry.switchName();
    return sender.stream()
        .flatMap(port -> measurers.stream().map(each -> world.view(each).labelled(port.label())))
        .allMatch(
            known ->
                known
                    .flatMap(port -> world.view(port.switchName()).labelled(port.label()))
                    .filter(port -> port.servedBy(known.get().switchName()))
                    .filter(port -> port.places().contains(here))
                    .isPresent());
  }

  boolean inPieces() {
    return sent.cutting().at() > 0 || tooLarge();
  }

  /** Whether it needs an agent that is not there. */
  boolean stranded() {
    return (inPieces() && !measurers.stream().allMatch(world::hasAgent))
        || ((inPieces() || sent.body().isError()) && !reader.stream().allMatch(world::hasAgent));
  }

  @Override
  public String toString() {
    return "%s on %s".formatted(receiver.map(Machine::toString).orElse("the outside"), at);
  }
}
