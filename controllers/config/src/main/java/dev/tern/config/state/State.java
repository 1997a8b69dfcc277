package dev.tern.config.state;

import dev.tern.config.command.AnswerRooms;
import dev.tern.config.command.Answers;
import dev.tern.config.command.Levels;
import dev.tern.config.command.UpPorts;
import dev.tern.config.numbers.Identities;
import dev.tern.config.numbers.Numbers;
import dev.tern.config.numbers.ReleasedOfports;
import dev.tern.config.schema.SwitchSchema;
import dev.tern.config.store.Notes;
import dev.tern.config.store.Store;
import dev.tern.config.table.Section;
import dev.tern.config.table.StoredTable;
import dev.tern.confirm.log.Departures;
import dev.tern.confirm.log.InstalledChanges;
import dev.tern.confirm.report.NamedTunnels;
import dev.tern.model.ExternalNetwork;
import dev.tern.model.Kind;
import dev.tern.model.Resource;
import dev.tern.model.Switch;
import dev.tern.node.Feature;
import dev.tern.stream.Position;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Everything that the log determines. A restore replaces it whole. */
public final class State {
  public final Store store;
  public final Numbers numbers;
  public final Deletions deletions;
  public final InterfaceMarks marks;
  public final Tombstones tombstones;
  public final Successions successions = new Successions();
  public final SwitchMoves moves = new SwitchMoves();
  public final HistoryStarts histories = new HistoryStarts();
  public final LoggedMap map = new LoggedMap();
  public final LoggedRollout rollout = new LoggedRollout();
  public final GroupTimes times = new GroupTimes();
  public final UpPorts upPorts;
  public final Tokens tokens = new Tokens();
  public final BudgetSpending spending = new BudgetSpending();
  public final Answers answers;
  public final AnswerRooms rooms;

  /** Another cluster's switches have confirmed nothing of this one's, so a restore replaces it. */
  public InstalledChanges installed = new InstalledChanges();

  public Position position = new Position(0, 0, 0);

  /** The count of accepted changes. */
  public long revision;

  /** The group to which the numbers last skipped, or 0. Any thread may read it. */
  public volatile long historyBegan;

  /** Any thread may read it. */
  public volatile Levels levels = Levels.FIRST;

  /** Null until the log has put a limit into effect. Any thread may read it. */
  public volatile @Nullable Long rulesPerChange;

  public State() {
    store = new Store();
    numbers = new Numbers();
    deletions = new Deletions(new StoredTable());
    marks = new InterfaceMarks(new StoredTable());
    tombstones = new Tombstones();
    upPorts = new UpPorts(() -> this.levels);
    answers = new Answers();
    rooms = new AnswerRooms(answers);
  }

  private State(State other) {
    store = other.store.copy();
    numbers = other.numbers.copy();
    deletions = other.deletions.copy();
    marks = other.marks.copy();
    tombstones = other.tombstones.copy();
    upPorts = other.upPorts.copy();
    answers = other.answers;
    rooms = other.rooms;
  }

  /** By stored id, which is never used again. */
  Map<Integer, Section> sections() {
    Map<Integer, Section> sections = new TreeMap<>();
    sections.put(1, Notes.of(store));
    sections.put(2, deletions.revisions());
    sections.put(3, numbers.addresses);
    sections.put(4, marks.ids());
    sections.put(5, moves);
    sections.put(6, histories);
    sections.put(7, moves.datapaths());
    sections.put(10, spending);
    sections.put(11, numbers.ofports.folded);
    sections.put(12, numbers.seats.released.folded);
    sections.put(13, rooms);
    sections.put(20, numbers.ranges);
    sections.put(21, numbers.freedKeys);
    sections.put(22, numbers.seats.freed);
    sections.put(23, numbers.tenures);
    sections.put(24, numbers.segments);
    sections.put(25, numbers.unknown);
    sections.put(45, new InstalledSection(installed));
    sections.put(46, new LostRulesSection(installed.lost));
    sections.put(30, map);
    sections.put(31, times);
    sections.put(40, rollout);
    return sections;
  }

  /** A copy of what a {@code Transaction} reads before it commits, and of nothing else. */
  public State toTryOn() {
    var copy = new State(this);
    copy.position = position;
    copy.revision = revision;
    copy.historyBegan = historyBegan;
    copy.levels = levels;
    copy.rulesPerChange = rulesPerChange;
    return copy;
  }

  /** An ofport means something on its own switch only; a key travels in packets, to any of them. */
  public void settle(long through, IntSet lagging, Map<Integer, Long> confirmed) {
    long group = Math.min(through, position.group());
    IntToLongFunction reached =
        key -> lagging.contains(key) ? Math.min(group, confirmed.getOrDefault(key, -1L)) : group;
    List<Switch> behind = switches(lagging);
    // A key that is gone has passed its datapath on, and only a later report can speak for that.
    if (behind.size() == lagging.size()) {
      Map<Long, Long> byDatapath = new HashMap<>();
      behind.forEach(
          node -> byDatapath.merge(node.datapathId(), reached.applyAsLong(node.key()), Math::min));
      for (ReleasedOfports released : numbers.released()) {
        released.settle(group, byDatapath, levels.current());
      }
      numbers.addresses.settle(group, byDatapath);
      numbers.ranges.settle(group, byDatapath);
      numbers.segments.settle(group, byDatapath);
      if (lagging.isEmpty() || levels.has(Feature.KEYS_SETTLE_BESIDE_LAGGARDS)) {
        long everywhere = byDatapath.values().stream().reduce(group, Math::min);
        numbers.settleKeys(everywhere);
        moves.settle(everywhere);
      }
    }
    tombstones.settle(group, lagging);
    successions.settle(reached);
  }

  /** The switch or the tombstone that has the datapath, if any. */
  public @Nullable Switch switchWith(long datapath) {
    return store.owner(SwitchSchema.claimOf(datapath)) instanceof Switch node
        ? node
        : tombstones
            .unsettled()
            .filter(each -> each.datapathId() == datapath)
            .findAny()
            .orElse(null);
  }

  /** Every switch, and the deleted ones that may still have rules. */
  public Stream<Switch> datapaths() {
    return Stream.concat(
        store.after(Resource.SYSTEM_TENANT, Kind.SWITCH, "").map(Switch.class::cast),
        tombstones.unsettled());
  }

  /** The lost history may have made a gateway of any switch that is not known to have left it. */
  public void suspectLostHistory() {
    datapaths()
        .forEach(
            node -> {
              long group = Math.max(historyBegan, node.createdGroup());
              if (group > numbers.settledEverywhere()) {
                numbers.ranges.suspect(node.datapathId(), group);
              }
            });
    store
        .after(Resource.SYSTEM_TENANT, Kind.EXTERNAL_NETWORK, "")
        .forEach(network -> numbers.ranges.listedBy((ExternalNetwork) network, store));
    if (levels.has(Feature.ALL_RANGES_HELD_AFTER_LOSS)) {
      numbers.ranges.holdEverything(historyBegan);
    }
  }

  /** See {@link dev.tern.config.command.Command.NameTunnels}. */
  public void noteTunnels(Map<Integer, Long> groups) {
    IntSet known = IntOpenHashSet.toSet(datapaths().mapToInt(Switch::tunnelIp));
    groups.forEach(
        (ip, group) -> {
          if (!known.contains((int) ip)
              && historyBegan != 0
              && (group == NamedTunnels.ANOTHER_CLUSTER
                  || histories.all().stream()
                      .anyMatch(start -> start.after() < group && group < start.group()))) {
            numbers.unknown.named(ip);
          }
        });
  }

  /** Those of the keys that belong to a switch or a tombstone. */
  private List<Switch> switches(IntSet keys) {
    return Stream.concat(
            keys.intStream()
                .mapToObj(key -> (Switch) store.find(Kind.SWITCH, key))
                .filter(Objects::nonNull),
            tombstones.switches().stream().filter(node -> keys.contains(node.key())))
        .toList();
  }

  public Departures departures(List<Integer> switchKeys) {
    List<Switch> nodes = switches(new IntOpenHashSet(switchKeys));
    Map<Long, IntSet> left =
        ReleasedOfports.departures(
            nodes.stream().mapToLong(Switch::datapathId), numbers.released());
    Map<Integer, Set<Integer>> byKey = new HashMap<>();
    for (Switch node : nodes) {
      byKey.put(
          node.key(), left.getOrDefault(ReleasedOfports.slot(node.datapathId(), 0), IntSet.of()));
    }
    return new Departures(position.group(), byKey);
  }

  public Identities identities() {
    return new Identities(position.cluster());
  }
}
