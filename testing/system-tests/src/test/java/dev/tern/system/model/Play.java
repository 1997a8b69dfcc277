package dev.tern.system.model;

import dev.tern.system.model.Conversation.Turn;
import dev.tern.system.model.Feature.Mischief;
import dev.tern.system.model.Feature.Path;
import dev.tern.system.model.Feature.Protocol;
import dev.tern.system.model.Feature.Upheaval;
import dev.tern.system.model.Intent.Machine;
import dev.tern.system.stacks.Site;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * One seeded run. Upheavals come from a shuffled deck, and several in a row strike at one guest.
 * After each comes a round of packets: open conversations go on, and new ones begin, most of them
 * at that guest.
 */
final class Play implements World.Listener {

  private static final Optional<Integer> ONLY =
      Optional.ofNullable(Integer.getInteger("tern.conversation"));

  /** Conversations are numbered by their round and their place in it. */
  private static final int NUMBERS_IN_A_ROUND = 1_000;

  private static final int ROUNDS_OF_A_CONVERSATION = 9;
  private static final int ROUNDS =
      ONLY.map(number -> number / NUMBERS_IN_A_ROUND + ROUNDS_OF_A_CONVERSATION)
          .orElse(Integer.getInteger("tern.rounds", 100));

  /** A run that has not yet drawn all that it must goes on, for up to so many rounds. */
  private static final int MOST_ROUNDS = ROUNDS + 300;

  private static final int FEWEST_VERDICTS = 10_000;
  private static final int FEWEST_IN_A_ROUND = 100;
  private static final int STRIKES_AT_ONE_GUEST = 5;
  private static final int OPENINGS_FOR_A_WEIGHT = 4;
  private static final int TRIES_FOR_A_WELCOME = 6;
  private static final int DEEPEST = 2;
  private static final int FIRST_CLIENT_PORT = 12_000;
  private static final int CLIENT_PORTS = 53_003;

  /** Goes through all of them, and mixes those below 32768 with those above. */
  private static final int STRIDE = 20_011;

  private final long seed;
  private final World world;
  private final Coverage coverage;
  private final Function<World, List<Machine>> guests;
  private final List<Conversation> open = new ArrayList<>();
  private final Deque<Upheaval> deck = new ArrayDeque<>();

  /** The upheavals that have begun and not ended, with what each has touched. */
  private final Map<Upheaval, List<String>> lasting = new HashMap<>();

  /** What was on each conversation's way in the last round. */
  private final Map<Conversation, Set<String>> names = new HashMap<>();

  private Machine focus;
  private final Map<Family, Integer> clientPorts = new HashMap<>();

  /**
   * @param guests those that upheavals strike at
   */
  Play(Site site, long seed, List<Feature> features, Function<World, List<Machine>> guests) {
    this.seed = seed;
    this.guests = guests;
    world = new World(site, seed, features, this);
    coverage = new Coverage(features);
  }

  /** Returns a summary, or fails. */
  String run() {
    try {
      world.features().forEach(feature -> feature.furnish(world));
      while (world.round < ROUNDS
          || (ONLY.isEmpty() && !missing().isEmpty() && world.round < MOST_ROUNDS)) {
        focus = world.pick(guests.apply(world));
        round();
        for (int i = 0; i < STRIKES_AT_ONE_GUEST; i++) {
          strike();
        }
      }
    } finally {
      world.plugging().unplugAll();
    }
    if (ONLY.isEmpty() && !missing().isEmpty()) {
      throw world.failure("these were never drawn: " + missing());
    }
    return summary(FEWEST_VERDICTS);
  }

  /** Plays this upheaval alone, whatever pairs that leaves out. */
  String run(Upheaval only) {
    try {
      world.features().forEach(feature -> feature.furnish(world));
      focus = guests.apply(world).getFirst();
      deck.add(only);
      strike();
    } finally {
      world.plugging().unplugAll();
    }
    return summary(world.round * FEWEST_IN_A_ROUND);
  }

  private String summary(int fewest) {
    int judged = world.ledger().verdicts.values().stream().mapToInt(Integer::intValue).sum();
    if (ONLY.isEmpty() && judged < fewest) {
      throw world.failure("only " + judged + " packets were judged");
    }
    return "seed %d: %d rounds, %d pairs of features, packets %s, cases %s"
        .formatted(seed, world.round, coverage.pairs, world.ledger().verdicts, world.cases);
  }

  private List<String> missing() {
    Stream<String> cases =
        Stream.concat(
                Stream.of(Groups.CASES, Conversation.CASES, Traces.CASES),
                world.features().stream().map(Feature::cases))
            .flatMap(List::stream)
            .filter(name -> !world.cases.containsKey(name));
    return Stream.concat(coverage.missing().map(pair -> String.join(" with ", pair)), cases)
        .toList();
  }

  private void strike() {
    if (deck.isEmpty()) {
      var cards = new ArrayList<Upheaval>();
      world
          .features(Upheaval.class)
          .forEach(each -> cards.addAll(Collections.nCopies(each.weight(), each)));
      Collections.shuffle(cards, world.random);
      deck.addAll(cards);
    }
    Upheaval upheaval = deck.removeFirst();
    List<String> outer = lasting.get(upheaval);
    focus =
        world
            .intent()
            .named(focus.tenant(), focus.name())
            .orElseGet(() -> world.pick(guests.apply(world)));
    upheaval.strike(
        world,
        focus,
        new Feature.Stage() {
          @Override
          public void lasts(String... touched) {
            lasting.put(upheaval, List.of(touched));
          }

          @Override
          public void play(String... touched) {
            lasts(touched);
            round();
          }

          @Override
          public void meanwhile(int upheavals) {
            for (int i = 0; i < upheavals && lasting.size() <= DEEPEST; i++) {
              strike();
            }
          }
        });
    lasting.compute(upheaval, (_, _) -> outer);
  }

  private void round() {
    world.features().forEach(feature -> feature.settle(world));
    world.health.beginRound();
    world.site().forgetCachedVerdicts();
    var random = new Random(seed << 20 | world.round);
    world.features().forEach(feature -> feature.beforeRound(world, random));
    open.addAll(begin(random));
    for (Conversation each : open) {
      Set<String> before = names.getOrDefault(each, Set.of());
      Set<String> now = each.names();
      lasting.forEach(
          (upheaval, touched) -> {
            if (touched.stream().anyMatch(name -> before.contains(name) || now.contains(name))) {
              each.livedThrough(upheaval.name());
            }
          });
      names.put(each, now);
      each.beginRound();
    }
    List<Turn> turns;
    do {
      turns = open.stream().flatMap(each -> each.next().stream()).toList();
      world.ledger().send(turns.stream().map(Turn::entry).toList());
      for (Turn turn : turns) {
        turn.settle().run();
        coverage.add(turn.features());
      }
    } while (!turns.isEmpty());
    if (world.health.upset()) {
      world.note("members went down by themselves");
      changed();
    }
    world.features().forEach(feature -> feature.afterRound(world, random));
    open.removeIf(each -> each.over() || world.round - each.opened >= ROUNDS_OF_A_CONVERSATION);
    names.keySet().retainAll(Set.copyOf(open));
    world.round++;
  }

  private List<Conversation> begin(Random random) {
    var fresh = new ArrayList<Conversation>();
    List<Machine> all = guests.apply(world);
    Machine guest = world.intent().named(focus.tenant(), focus.name()).orElse(all.getFirst());
    for (Family family : world.features(Family.class).toList()) {
      for (Path path : world.features(Path.class).toList()) {
        for (int i = 0; i < openings(family, path); i++) {
          Machine at = random.nextInt(4) == 0 ? World.pick(random, all) : guest;
          int tries = random.nextInt(4) == 0 ? 1 : TRIES_FOR_A_WELCOME;
          int port = nextClientPort(family);
          Optional<Conversation> drawn = Optional.empty();
          while (tries-- > 0 && drawn.filter(Conversation::welcome).isEmpty()) {
            drawn =
                path.open(world, family, at, random)
                    .map(opening -> begin(opening, fresh.size(), port, random));
          }
          drawn.ifPresent(fresh::add);
        }
      }
      for (Mischief mischief : world.features(Mischief.class).toList()) {
        for (Opening opening : mischief.open(world, family, random)) {
          fresh.add(begin(opening, fresh.size(), nextClientPort(family), random));
        }
      }
    }
    fresh.removeIf(each -> ONLY.filter(number -> number != each.number).isPresent());
    return fresh;
  }

  private static int openings(Family family, Path path) {
    return path.never().contains(family.name()) ? 0 : OPENINGS_FOR_A_WEIGHT * family.weight();
  }

  private int nextClientPort(Family family) {
    return FIRST_CLIENT_PORT
        + clientPorts.merge(family, STRIDE, (last, step) -> (last + step) % CLIENT_PORTS);
  }

  private Conversation begin(Opening opening, int place, int port, Random random) {
    Protocol protocol =
        World.pick(
            random,
            world
                .features(Protocol.class)
                .flatMap(each -> Collections.nCopies(each.weight(), each).stream())
                .toList());
    var own = new Random(random.nextLong());
    int number = world.round * NUMBERS_IN_A_ROUND + place;
    return new Conversation(world, number, opening, protocol, port, own);
  }

  @Override
  public void changed() {
    open.forEach(Conversation::observe);
  }

  @Override
  public void forgot(String switchName, Predicate<String> stationName, boolean surely) {
    open.forEach(each -> each.forget(switchName, stationName, surely));
  }
}
