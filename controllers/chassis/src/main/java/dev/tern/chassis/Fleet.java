package dev.tern.chassis;

import dev.tern.chassis.drive.Driver;
import dev.tern.chassis.drive.InFlight;
import dev.tern.chassis.drive.PartitionProgress;
import dev.tern.chassis.drive.SwitchPartition;
import dev.tern.chassis.drive.TwinWord;
import dev.tern.chassis.table.DesiredTable;
import dev.tern.chassis.table.RuleStore;
import dev.tern.chassis.table.Update;
import dev.tern.confirm.log.AwaitedChange;
import dev.tern.confirm.report.Adoption;
import dev.tern.confirm.report.LaggingSwitch;
import dev.tern.confirm.report.NamedTunnels;
import dev.tern.confirm.report.Progress;
import dev.tern.confirm.report.SeatReport;
import dev.tern.confirm.uplink.InputLinks;
import dev.tern.node.Shard;
import dev.tern.stream.Position;
import dev.tern.universal.ChassisRecord.SwitchPut;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The switches of a loaded replica, as the compute loop sees them. It spreads them over the
 * drivers, and puts what those say together. A cold replica has no fleet, so it cannot write.
 */
final class Fleet {
  /**
   * What outlives a fleet when its replica loads again.
   *
   * @param lagging what reports say
   * @param laggingChanged told of each key whose entry there changes
   */
  record Context(
      Shard shard,
      Twin twin,
      InputLinks inputs,
      Int2ObjectMap<LaggingSwitch> lagging,
      IntConsumer laggingChanged) {}

  private final Context context;
  private final Twin twin;

  private final long cluster;
  private final IntSet missed = new IntOpenHashSet(0);
  private final List<Post> posts = new ArrayList<>();
  private final Int2ObjectMap<DesiredTable> tables = new Int2ObjectLinkedOpenHashMap<>();
  private final InFlight inFlight = new InFlight();

  private RuleStore store;
  private @Nullable TwinWord lastWord;
  private long head;
  private long chain;
  private long held;
  private long forgotAt;
  private boolean closed;
  private boolean progressed = true;

  /** The surveys that the report of this tick still waits for, or -1 once it is sent. */
  private int surveysOwed = -1;

  /** Whether the drivers have anything to write for this replica, as far as is known here. */
  private boolean writes = true;

  /**
   * As of the last tick, the oldest group that waits for its turn on any switch, or that most
   * switches have yet to write, or that many have owed for seconds.
   */
  private long oldestUnwritten = Long.MAX_VALUE;

  private final StarvedSwitches starvation = new StarvedSwitches();

  Fleet(
      Context context,
      RuleStore store,
      List<Driver> drivers,
      Position loaded,
      MissedUpdates earlier) {
    this.context = context;
    this.twin = context.twin;
    this.store = store;
    this.cluster = loaded.cluster();
    this.head = loaded.group();
    this.chain = loaded.chain();
    this.forgotAt = loaded.group();
    drivers.forEach(driver -> posts.add(new Post(driver)));
    store.forEachSwitch(
        context.shard::owns,
        (record, table) -> {
          postOf(record.key())
              .partition
              .startCold(record, table, earlier.since, earlier.of(record.key()));
          keep(record.key(), table);
        });
  }

  /** Goes on from a store that has the same tables. The drivers keep only digests and edits. */
  void replaceStore(RuleStore next) {
    store = next;
    next.forEachSwitch(context.shard::owns, (record, table) -> tables.put(record.key(), table));
  }

  private Post postOf(int switchKey) {
    return posts.get(driverOf(switchKey, context.shard.count(), posts.size()));
  }

  /** Small shards do not all start at the same driver. */
  static int driverOf(int switchKey, int shards, int drivers) {
    return ((HashCommon.mix(Shard.of(switchKey, shards)) >>> 16) + switchKey / shards) % drivers;
  }

  void beginGroup(Position position) {
    head = position.group();
    chain = position.chain();
  }

  void put(SwitchPut record, DesiredTable table) {
    postOf(record.key()).partition.put(record, table, head);
    keep(record.key(), table);
  }

  private void keep(int switchKey, DesiredTable table) {
    postOf(switchKey).partition.hurry();
    if (tables.put(switchKey, table) == null) {
      tellOfTwin(switchKey);
    }
  }

  void dropped(int switchKey) {
    if (tables.remove(switchKey) != null) {
      forgotAt = head;
      postOf(switchKey).partition.drop(switchKey);
    }
  }

  /** Returns whether this replica is expected to write it. */
  boolean updated(int switchKey, Update update) {
    Post post = postOf(switchKey);
    post.partition.update(switchKey, update);
    if (writes) {
      post.partition.hurry();
    }
    return writes && twin.follows();
  }

  void frontier(int switchKey, long group) {
    postOf(switchKey).partition.frontier(switchKey, group);
  }

  void consider(Adoption question) {
    if (tables.containsKey(question.switchKey())) {
      postOf(question.switchKey()).partition.consider(question);
    }
  }

  void lookAgain(int switchKey, Runnable answer) {
    postOf(switchKey).partition.lookAgain(switchKey, answer);
  }

  /** Has the drivers let go of every switch, and no longer hears them. */
  void close() {
    posts.forEach(post -> post.partition.close());
    for (int switchKey : context.lagging.keySet().toIntArray()) {
      setLagging(switchKey, null);
    }
    tables.keySet().forEach(switchKey -> context.inputs.seats(switchKey, null));
    twin.coverNothing();
    closed = true;
  }

  /** The group through which no part is held in the store. */
  long whole() {
    return Math.min(head, store.waiting().firstGroup() - 1);
  }

  /** Adds the oldest group of each switch that has one to write, and returns how many it has. */
  int addUnwritten(LongArrayList groups) {
    for (Post post : posts) {
      if (post.survey != null) {
        groups.addAll(post.survey.unwritten());
      }
    }
    return tables.size();
  }

  /**
   * Judges the twin, which hears how things stand as soon as the drivers have said.
   *
   * @param mostLack the oldest group that most of the node's switches have yet to write
   */
  void tick(NodeSpeed nodeSpeed, long mostLack, long nowNanos) {
    twin.judge(cluster, head, whole(), nodeSpeed);
    hearTwin();
    long oldest = Long.MAX_VALUE;
    var answering = new LongArrayList();
    for (Post post : posts) {
      if (post.survey != null) {
        oldest = Math.min(oldest, post.survey.oldestInLine());
        answering.addAll(post.survey.answering());
      }
    }
    oldestUnwritten =
        Math.min(
            Math.min(oldest, mostLack),
            starvation.oldest(answering, tables.size(), head, nowNanos));
    if (surveysOwed >= 0) {
      reportToTwin(); // A driver is late.
    }
    surveysOwed = posts.size();
  }

  /** One driver sleeps through this tick. */
  void excuseSurvey() {
    surveysOwed--;
  }

  boolean twinAhead() {
    return twin.passed(cluster, head);
  }

  /** Passes the twin's latest word on to the drivers. */
  void hearTwin() {
    TwinWord word = twin.word(cluster, whole());
    if (!word.equals(lastWord)) {
      lastWord = word;
      for (Post post : posts) {
        post.partition.twinSays(word);
        post.partition.hurry();
      }
    }
    twin.takeChanges(tables.keySet(), this::tellOfTwin);
    writes = !twin.servesAll();
  }

  private void tellOfTwin(int switchKey) {
    if (tables.containsKey(switchKey)) {
      postOf(switchKey).partition.twinSays(switchKey, twin.cover(switchKey), twin.entry(switchKey));
      postOf(switchKey).partition.hurry();
    }
  }

  private void reportToTwin() {
    surveysOwed = -1;
    writes = !twin.servesAll();
    long whole = head;
    long drivenThrough = head;
    for (Post post : posts) {
      whole = Math.min(whole, post.survey == null ? 0 : post.survey.whole());
      drivenThrough =
          Math.min(drivenThrough, post.survey == null ? 0 : post.survey.drivenThrough());
    }
    twin.report(progress(), whole, drivenThrough);
  }

  /** Whether there is news for input controllers since the last call. */
  boolean takeProgressed() {
    boolean before = progressed;
    progressed = false;
    return before;
  }

  void progressed() {
    progressed = true;
  }

  /**
   * With the lagging switches, this covers every switch. It is cold until all drivers have spoken.
   */
  Progress progress() {
    for (Post post : posts) {
      if (post.survey == null) {
        return Progress.COLD;
      }
    }
    Int2LongMap unconfirmed = inFlight.firstGroups();
    store.waiting().addFirstGroups(unconfirmed);
    return new Progress(
        cluster,
        head,
        Math.min(head, oldestUnwritten - 1),
        unconfirmed,
        forgotAt,
        chain,
        held > head ? held : 0,
        whole(),
        false);
  }

  /** Whether only lagging switches can lack the change. */
  boolean finished(AwaitedChange change) {
    long first =
        change.switches().length > 0 ? firstOwed(AwaitedChange.SYSTEM_TENANT) : Long.MAX_VALUE;
    for (int tenant : change.tenants()) {
      first = Math.min(first, firstOwed(tenant));
    }
    return change.group() <= Math.min(head, first - 1);
  }

  private long firstOwed(int tenant) {
    return Math.min(inFlight.firstGroup(tenant), store.waiting().firstGroup(tenant));
  }

  private void setLagging(int switchKey, @Nullable LaggingSwitch entry) {
    LaggingSwitch old =
        entry == null ? context.lagging.remove(switchKey) : context.lagging.put(switchKey, entry);
    if (!Objects.equals(entry, old)) {
      boolean byTwin = entry != null && entry.contact() == LaggingSwitch.Contact.BY_TWIN;
      var _ = byTwin ? missed.add(switchKey) : missed.remove(switchKey);
      context.laggingChanged.accept(switchKey);
    }
  }

  /** The table of a live switch. */
  @Nullable DesiredTable table(int switchKey) {
    DesiredTable table = tables.get(switchKey);
    return table != null && table.live() ? table : null;
  }

  /** The last group taken from the streams. A switch's own frontier may stand before it. */
  long head() {
    return head;
  }

  ChassisController.ShardStatus status() {
    return new ChassisController.ShardStatus(
        context.shard.index(),
        twin.first(),
        true,
        head,
        twin.fit(),
        tables.size(),
        posts.stream().mapToInt(post -> post.survey == null ? 0 : post.survey.connected()).sum(),
        twin.ownDriven(),
        context.lagging.size(),
        missed.size());
  }

  /** This end of one driver's partition. */
  private final class Post implements SwitchPartition.Listener {
    final SwitchPartition partition;
    @Nullable PartitionProgress survey;

    Post(Driver driver) {
      this.partition = driver.addPartition(inFlight, this);
    }

    @Override
    public void lagging(int switchKey, @Nullable LaggingSwitch entry) {
      if (!closed) {
        setLagging(switchKey, entry);
      }
    }

    @Override
    public void foundAhead(long group) {
      held = Math.max(held, group);
    }

    @Override
    public void progressed() {
      progressed = true;
    }

    @Override
    public void surveyed(PartitionProgress next) {
      survey = next;
      if (!closed) {
        next.covers().forEach(twin::tell);
        progressed |= !next.covers().isEmpty();
        if (--surveysOwed == 0) {
          reportToTwin();
        }
      }
    }

    @Override
    public void seats(int switchKey, @Nullable SeatReport report) {
      progressed |= !closed && context.inputs.seats(switchKey, report);
    }

    @Override
    public void tell(NamedTunnels named) {
      context.inputs.tell(named);
    }

    @Override
    public void answer(Adoption question, Adoption.Effect effect) {
      context.inputs.answer(question, effect);
    }

    @Override
    public @Nullable DesiredTable table(int switchKey) {
      return closed ? null : tables.get(switchKey);
    }
  }
}
