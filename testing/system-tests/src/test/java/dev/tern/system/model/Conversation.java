package dev.tern.system.model;

import dev.tern.system.model.Feature.Cue;
import dev.tern.system.model.Feature.Dialogue;
import dev.tern.system.model.Feature.Move;
import dev.tern.system.model.Feature.Placement;
import dev.tern.system.model.Intent.Machine;
import dev.tern.system.model.Ledger.Entry;
import dev.tern.system.model.Verdicts.Verdict;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The two ends of one connection. They draw their packets from a seed of their own. */
final class Conversation {
  static final List<String> SPEAKERS = List.of("client first", "server first");
  static final List<String> CASES =
      List.of(
          "refused",
          "revoked",
          "revoked reply",
          "no way",
          "reply",
          "reply to an heir",
          "answer to nothing",
          "reply that only the client remembers",
          "reply that only the server remembers",
          "reply that nobody remembers",
          "to a port with no interface",
          "move back, connected",
          "mid-migration");

  /** Who speaks in a round: the client or the server. */
  static final List<String> FIRST_SCRIPTS = List.of("C", "CS", "CSC", "CSC", "CSCS");

  static final List<String> SCRIPTS =
      List.of("", "", "", "", "C", "S", "S", "CS", "SC", "SCS", "CSC");

  private static final int SMALL = 12;

  /**
   * A packet that is about to be sent.
   *
   * @param features those that it combines, if its verdict says anything
   */
  record Turn(Entry entry, Set<String> features, Runnable settle) {}

  final int number;
  final int opened;
  private final World world;
  private final Opening opening;

  private final Dialogue dialogue;
  private final Random random;
  private final Memory memory = new Memory();
  private final Verdicts verdicts;
  private final Choice choice;
  private final Set<String> features = new HashSet<>();
  private final Deque<Boolean> script = new ArrayDeque<>();
  private final Replay replay;

  /** The last packet that the client, and the server, got. */
  private final Map<Boolean, Packet> heard = new HashMap<>();

  /** The labels and instances of deleted ports that a switch may still believe in. */
  private final Set<String> formerClients = new HashSet<>();

  /** The same of the ports that had the client's address among their pairs when it sent. */
  private final Set<String> sharers = new HashSet<>();

  /** The switches on which its client has run, in order. */
  private final List<String> journey = new ArrayList<>();

  private Party client;
  private Party server = new Party.Outside();

  /** The request that the server answers, as it arrived or would have. */
  private Optional<Packet> asked = Optional.empty();

  private List<Way> forth = List.of();
  private List<String> identities = List.of();
  private String speaker = "";
  private boolean established;
  private boolean over;

  Conversation(
      World world,
      int number,
      Opening opening,
      Feature.Protocol protocol,
      int clientPort,
      Random random) {
    this.world = world;
    this.number = number;
    this.opening = opening;
    replay = new Replay(world, number, clientPort);
    dialogue = protocol.begin(world, opening, clientPort, random);
    this.random = random;
    opened = world.round;
    client = opening.client();
    verdicts = new Verdicts(dialogue, memory, this::isClient);
    choice = new Choice(world, dialogue, memory);
    features.addAll(List.of(protocol.name(), opening.family().name()));
    observe();
    identities = identities();
  }

  /**
   * A connection from an address pair belongs to those that listed the address when it was used.
   */
  private boolean isClient(Machine port) {
    Optional<Machine> own =
        switch (client) {
          case Party.Guest guest -> Optional.of(guest.was());
          case Party.At at -> world.plugging().owner(at.plug(), world.view(at.plug().switchName()));
          case Party.Outside _, Party.Neighbour _ -> Optional.empty();
        };
    return formerClients.contains(port.label() + port.instance())
        || own.filter(each -> each.tenant().equals(port.tenant()) && each.era() == port.era())
            .filter(
                each ->
                    (each.label().equals(port.label()) && each.instance().equals(port.instance()))
                        || sharers.contains(port.label() + port.instance()))
            .isPresent();
  }

  /** Takes in a change. It must see each, since a port that moves and returns is not as it was. */
  void observe() {
    Packet request = sentBy(client, opening.carrying(dialogue.say(false, SMALL)));
    forth =
        Way.of(world, client, request, Optional.empty()).stream()
            .filter(way -> way.promised && way.agreed() && !choice.strays(way))
            .toList();
    choice.observe();
    memory.follow(forth);
    memory.handOver(world);
    memory.leaveBehind(world);
    if (established && !identities().equals(identities)) {
      verdicts.inherit();
    }
    if (client instanceof Party.Guest guest) {
      runsOn(guest.now(world).switchName());
    }
  }

  private void runsOn(String switchName) {
    if (journey.isEmpty() || !journey.getLast().equals(switchName)) {
      if (established && journey.contains(switchName)) {
        world.note("move back, connected");
      }
      journey.add(switchName);
    }
  }

  private List<String> identities() {
    return forth.stream().flatMap(way -> way.stations.stream()).map(Station::identity).toList();
  }

  /** A guest that was honest about its MAC follows its port to another. */
  private Packet sentBy(Party party, Packet packet) {
    return party instanceof Party.Guest guest && packet.from().mac().equals(guest.was().mac())
        ? packet.framed(guest.now(world).mac(), packet.to().mac())
        : packet;
  }

  void forget(String switchName, Predicate<String> name, boolean surely) {
    memory.forget(switchName, name, surely);
    memory.handOver(world);
  }

  /** The names of the ports and the switches on its way. */
  Set<String> names() {
    var names = new HashSet<String>();
    for (Way way : forth) {
      way.stations.forEach(each -> names.addAll(List.of(each.name(), each.switchName())));
    }
    return names;
  }

  void livedThrough(String upheaval) {
    features.add(upheaval);
  }

  /** Whether its first packet would have to arrive. */
  boolean welcome() {
    return forth.stream().anyMatch(way -> Groups.allow(way, false, dialogue.service(false)));
  }

  boolean over() {
    return over || !established;
  }

  /** Draws who speaks in this round. At times an end answers what nobody has asked. */
  void beginRound() {
    String speakers = World.pick(random, established ? world.scripts : world.firstScripts);
    if (!established && !forth.isEmpty() && random.nextInt(25) == 0) {
      speakers = "S";
      begin(forth.getFirst());
      heard.put(true, forth.getFirst().packet);
    }
    script.clear();
    speakers.chars().forEach(each -> script.add(each == 'S'));
    speaker = established && !speakers.isEmpty() ? SPEAKERS.get(script.getFirst() ? 1 : 0) : "";
    if (established && random.nextBoolean()) {
      if (client instanceof Party.Guest guest) {
        formerClients.add(guest.was().label() + guest.was().instance());
      }
      client = heirOf(client);
      server = heirOf(server);
      observe();
    }
  }

  /** Whoever has taken a deleted port's name goes on with its connections, or tries to. */
  private Party heirOf(Party party) {
    return party instanceof Party.Guest guest && !dialogue.symmetric()
        ? guest.heir(world).<Party>map(heir -> heir).orElse(party)
        : party;
  }

  /** The first packet has taken this way, or would have. */
  private void begin(Way way) {
    address(way);
    if (way.balanced()) {
      choice.make(way);
      observe();
      identities = identities();
    }
  }

  private void address(Way way) {
    asked =
        Optional.of(
            way.packet.framed(way.answerAt.orElse(way.packet.from().mac()), way.packet.to().mac()));
    server = way.end();
  }

  Optional<Turn> next() {
    Optional<Boolean> owed = dialogue.owed().filter(_ -> established);
    over |= memory.stale();
    if (over || (owed.isEmpty() && script.isEmpty())) {
      return Optional.empty();
    }
    boolean reply = owed.orElseGet(script::removeFirst);
    if (!reply
        && client instanceof Party.Guest guest
        && !guest.now(world).instance().equals(guest.was().instance())) {
      client = new Party.Guest(guest.now(world));
    }
    Party sender = reply ? server : client;
    if ((reply && asked.isEmpty()) || sender.plugs(world).isEmpty()) {
      over |= owed.isPresent() || !established;
      return Optional.empty();
    }

    Packet.Body small = dialogue.say(reply, SMALL);
    Packet plain =
        world
            .ledger()
            .number(sentBy(sender, reply ? asked.get().answer(small) : opening.carrying(small)));
    Optional<String> asker =
        reply ? Optional.of(opening.from().address()) : asked.map(each -> each.to().address());
    int mtu = sender.mtu(world);
    Way.Stage first = reply && choice.isMade() ? Way.Stage.ANSWERING : Way.Stage.SENT;
    List<Way> plainWays = Way.of(world, sender, asCalled(plain, first), asker, first);
    if (!dialogue.distinct(plain, plainWays)) {
      over = true;
      return Optional.empty();
    }
    int pathMtu = plainWays.stream().mapToInt(way -> way.mtu).reduce(mtu, Math::min);
    var cue =
        new Cue(
            dialogue,
            reply,
            sender instanceof Party.Outside,
            plain,
            Optional.ofNullable(heard.get(reply)),
            mtu,
            pathMtu,
            random);
    List<Move> moves = new ArrayList<>();
    world
        .features(Move.class)
        .forEach(move -> moves.addAll(Collections.nCopies(move.weight(), move)));
    Collections.shuffle(moves, random);

    for (Move move : moves) {
      Optional<Packet> made = move.make(cue).map(packet -> asCalled(packet, first));
      if (made.isPresent()) {
        List<Way> ways =
            made.get().equals(plain) ? plainWays : Way.of(world, sender, made.get(), asker, first);
        over = reply && tellsAnUnknownMember(ways);
        return over ? Optional.empty() : Optional.of(turn(sender, made.get(), ways, reply, move));
      }
    }
    return Optional.empty();
  }

  /** A gateway's error follows the draw, which is not known while no request has arrived. */
  private boolean tellsAnUnknownMember(List<Way> ways) {
    return !established
        && ways.stream()
            .filter(way -> way.balanced() && way.translated() && way.bounces())
            .anyMatch(way -> way.stations.stream().anyMatch(memory::mayKnow));
  }

  private boolean meetsAKnownFault(Way way, boolean reply) {
    Optional<String> fault =
        KnownFaults.met(new KnownFaults.Case(way, reply, memory, dialogue, verdicts));
    fault.ifPresent(name -> world.note("excused by " + name));
    return fault.isPresent();
  }

  /** A member answers from the port at which it was called. */
  private Packet asCalled(Packet packet, Way.Stage first) {
    return first == Way.Stage.ANSWERING
        ? packet.with(packet.body().withPort(true, asked.orElseThrow().body().end(false).port()))
        : packet;
  }

  private Turn turn(Party sender, Packet packet, List<Way> possible, boolean reply, Move move) {
    List<Way> all = choice.narrow(possible);
    List<Way> ways = all.stream().filter(way -> !way.bare).toList();
    verdicts.before(ways, reply);
    if (!reply || !established) {
      world.switches().stream()
          .flatMap(each -> world.view(each).machines().stream())
          .filter(port -> port.lists(opening.family(), opening.from().address()))
          .forEach(port -> sharers.add(port.label() + port.instance()));
    }
    var fate = new Fate(all, way -> verdict(way, reply));
    Entry entry =
        world
            .ledger()
            .entry(
                sender,
                packet,
                Stream.concat(fate.arrivals().stream(), choice.ifUpset(possible, all)).toList(),
                () -> replay.text(opening.family(), List.of(client, server)));
    replay.add(sender + ": " + packet + " is " + entry.verdict() + "; " + verdicts + choice);
    note(ways, reply, fate.required(), fate.arrivals().isEmpty() && !fate.mayHaveArrived());
    boolean traced =
        !established
            && !reply
            && packet.cutting().at() == 0
            && ways.stream().noneMatch(Way::tooLarge);
    return new Turn(
        entry,
        fate.required() || (fate.arrivals().isEmpty() && established && !ways.isEmpty())
            ? combined(ways, move)
            : Set.of(),
        () -> {
          if (traced) {
            Traces.compare(world, opening, packet, dialogue, fate.taken(), number);
          }
          settle(fate, reply, packet);
        });
  }

  /** Another member cannot go on with a sequence, and knows nothing that an error could quote. */
  private Verdict verdict(Way way, boolean reply) {
    Verdict verdict = verdicts.on(way, reply);
    boolean useless = choice.strays(way) && (dialogue.sequenced() || way.sent.body().isError());
    return verdict == Verdict.REQUIRED && (useless || meetsAKnownFault(way, reply))
        ? Verdict.PERMITTED
        : verdict;
  }

  private Set<String> combined(List<Way> ways, Move move) {
    var all = new HashSet<>(features);
    all.addAll(List.of(move.name(), speaker));
    Way way = ways.stream().filter(each -> each.promised).findAny().orElse(ways.getFirst());
    all.addAll(way.tags);
    forth.forEach(each -> all.addAll(each.tags));
    world
        .features(Placement.class)
        .filter(each -> each.holds(way))
        .forEach(each -> all.add(each.name()));
    return all;
  }

  private void note(List<Way> ways, boolean reply, boolean required, boolean forbidden) {
    if (ways.isEmpty()) {
      world.note("no way");
    } else if (reply && !established) {
      world.note("answer to nothing");
    } else if (reply
        && ways.stream().noneMatch(way -> way.receiver.stream().allMatch(this::isClient))) {
      world.note("reply to an heir");
    } else if (reply
        && ways.stream().flatMap(way -> way.stations.stream()).noneMatch(memory::mayKnow)) {
      world.note("reply that nobody remembers");
    } else if (forbidden) {
      world.note(!established ? "refused" : reply ? "revoked reply" : "revoked");
    } else if (required && reply) {
      List<Station> stations = ways.getFirst().stations;
      world.note(
          !memory.mayKnow(stations.getFirst())
              ? "reply that only the client remembers"
              : !memory.mayKnow(stations.getLast())
                  ? "reply that only the server remembers"
                  : "reply");
    }
    if (required
        && ways.stream().anyMatch(way -> way.promised && way.stations.getLast().arriving())) {
      world.note("mid-migration");
    }
  }

  private void settle(Fate fate, boolean reply, Packet packet) {
    List<Way> ways = fate.taken();
    List<Way> due = fate.due().stream().filter(way -> !reply || memory.mirrors(way)).toList();
    Optional<Way> arrived = due.stream().filter(way -> !way.bounces()).findAny();
    if (world.health.noticed() && ways.stream().anyMatch(Way::balanced)) {
      over = true;
      return;
    }
    if (ways.stream().anyMatch(choice::strays) && !packet.body().isError()) {
      world.note("drawn anew");
      over = true;
      return;
    }
    if (!established && !reply) {
      arrived.ifPresent(this::begin);
    }
    verdicts.after(ways, reply, packet.body(), due, fate.mayHaveArrived());
    if (packet.body().isError()) {
      return;
    }
    over |= !dialogue.after(reply, packet.body(), arrived.isPresent());
    over |= ways.stream().anyMatch(way -> way.answered || way.renumbers());
    arrived.ifPresent(way -> heard.put(!reply, way.packet));
    if (!reply && arrived.isPresent()) {
      established = true;
      address(arrived.get());
    } else if (!established) {
      // The server answers all the same, once.
      script.clear();
      over = reply || ways.isEmpty() || ways.getFirst().answered;
      if (!over) {
        begin(ways.getFirst());
        script.add(true);
      }
    }
  }
}
