package dev.tern.config;

import dev.tern.config.change.AddressUse;
import dev.tern.config.change.DryRun;
import dev.tern.config.change.GuestSight;
import dev.tern.config.command.AnswerRooms;
import dev.tern.config.command.Answers;
import dev.tern.config.command.Caller;
import dev.tern.config.command.Change;
import dev.tern.config.command.Command;
import dev.tern.config.command.Cost;
import dev.tern.config.command.Grant;
import dev.tern.config.command.Group;
import dev.tern.config.command.Levels;
import dev.tern.config.command.Logged;
import dev.tern.config.command.Precondition;
import dev.tern.config.command.Result;
import dev.tern.config.command.Reverting;
import dev.tern.config.command.UpPorts;
import dev.tern.config.field.Refusal;
import dev.tern.config.field.ResourceName;
import dev.tern.config.schema.Access;
import dev.tern.config.schema.Operation;
import dev.tern.config.schema.View;
import dev.tern.config.schema.Views;
import dev.tern.config.state.GroupTimes;
import dev.tern.config.state.HistoryOpening;
import dev.tern.config.state.HistoryStarts;
import dev.tern.config.state.Image;
import dev.tern.config.state.StaleSwitches;
import dev.tern.config.state.State;
import dev.tern.config.store.Catalog;
import dev.tern.config.store.Store;
import dev.tern.confirm.log.AppliedLog;
import dev.tern.confirm.log.Departures;
import dev.tern.confirm.log.InstalledChanges;
import dev.tern.confirm.tier.Settled;
import dev.tern.model.ExternalNetwork;
import dev.tern.model.Kind;
import dev.tern.model.Resource;
import dev.tern.model.Switch;
import dev.tern.node.Feature;
import dev.tern.node.FeatureLevel;
import dev.tern.node.map.Rollout;
import dev.tern.node.map.ShardMap;
import dev.tern.stream.Position;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state machine. One thread owns it, and others may call only {@link #catalog},
 * {@link #lookUp}, {@link #switches}, {@link #dryRun}, {@link #accessOf}, {@link #grants}, {@link
 * #appliedLog}, {@link #levels} and {@link #rulesPerChange}. All that it returns is immutable. It
 * reads no clock and depends on no hash order. Whatever writes holds its lock, and others take that
 * only for the moment of a copy or of one look-up.
 */
public final class ConfigMachine {
  /**
   * What one log entry did.
   *
   * @param results one for each command
   * @param group null if no resource was written
   */
  public record Applied(List<Result> results, @Nullable Group group) {}

  private volatile State state = new State();
  private volatile AppliedLog appliedLog = AppliedLog.NOTHING;

  private volatile Map<Integer, Integer> shares = Map.of();

  private volatile Map<String, Resource> switchesByName = Map.of();

  /** Null until it is asked for, since writes must copy whatever a catalog shares. */
  private volatile @Nullable Catalog catalog;

  /** Makes this the machine of a new cluster that has no log. */
  public void found(long clusterId) {
    takeId(clusterId);
    var _ = begin(FeatureLevel.TOP);
  }

  /** Sets the cluster's id: at founding, and again when a backup is restored. Groups count on. */
  public synchronized void takeId(long clusterId) {
    state.position = new Position(clusterId, position().group(), position().chain());
    state.map.drop();
    state.rollout.drop();
    state.installed = new InstalledChanges();
    showApplied();
  }

  /**
   * Follows {@link #takeId}, unless a release without feature levels founded the cluster.
   *
   * @return the group that rewrites the resources of an older release's backup, if any
   */
  public synchronized @Nullable Group begin(int level) {
    OpenGroup group = new OpenGroup(state, 0, 0);
    new LevelRise(state, group).to(level, true);
    Group closed = group.close();
    state.upPorts.afterRestore(state.store);
    showApplied();
    return closed;
  }

  /**
   * Skips every number that a lost continuation of this state may have given out. Groups and
   * revisions go on from the clock, at a thousand for each millisecond, which no cluster keeps up
   * with. It also revokes every token, since any of them may have been revoked in what is lost.
   *
   * @param begun whether {@link #begin} has just skipped the keys and seats
   * @return false if it did nothing, since an older member would not
   */
  public synchronized boolean startHistory(long timeMillis, boolean begun) {
    if (!state.levels.has(Feature.SKIPPED_NUMBERS)) {
      return false;
    }
    NewHistory.start(state, timeMillis, begun);
    showApplied();
    return true;
  }

  /**
   * For the leader, before {@link #startHistory}. It changes nothing.
   *
   * @param witnessed the highest group that the lower layers are known to have had
   */
  public synchronized HistoryOpening openHistory(
      boolean restored, long nowMillis, long witnessed, RandomGenerator random) {
    return HistoryOpening.of(state, restored, nowMillis, witnessed, random);
  }

  /** Thread-safe. Loading a snapshot replaces it. */
  public UpPorts upPorts() {
    return state.upPorts;
  }

  /** The group to which the numbers last skipped, or 0. Thread-safe. */
  public long historyBegan() {
    return state.historyBegan;
  }

  /** The tunnel addresses of the switches that only a lost history had. Any thread may ask. */
  public List<Integer> unknownSwitches() {
    return List.copyOf(state.numbers.unknown.awaited());
  }

  /** Oldest first. Thread-safe. */
  public List<HistoryStarts.Start> historyStarts() {
    return state.histories.all();
  }

  /** Thread-safe. Loading a snapshot replaces it. */
  public GroupTimes groupTimes() {
    return state.times;
  }

  /** Who runs each shard, or null if the log has yet to say. Thread-safe. */
  public @Nullable ShardMap map() {
    return state.map.get();
  }

  /** The last rollout of new rules, if the log has one. Thread-safe. */
  public @Nullable Rollout rollout() {
    return state.rollout.get();
  }

  public Levels levels() {
    return state.levels;
  }

  /** What waits for installs must know, as of the last whole entry. */
  public AppliedLog appliedLog() {
    return appliedLog;
  }

  /** The resources as of the last whole entry. It may wait for one entry to be applied. */
  public Catalog catalog() {
    Catalog shown = catalog;
    if (shown != null) {
      return shown;
    }
    synchronized (this) {
      var fresh = new Catalog(position(), state.store.copy());
      catalog = fresh;
      return fresh;
    }
  }

  /**
   * One resource as of the last whole entry. Unlike a catalog, this does not make later writes copy
   * every table that they touch. Both this and the supplier may throw {@link Refusal}.
   */
  public Supplier<View> lookUp(Access access, ResourceName name) {
    Supplier<View> found;
    synchronized (this) {
      found = new Catalog(position(), state.store).glance(access, name);
    }
    if (found != null) {
      return found;
    }
    Catalog whole = catalog();
    return () -> whole.view(access, whole.resource(access, name));
  }

  /** The same for an operator, who gets null for a missing resource and so needs no hint. */
  public @Nullable View lookUpIfPresent(Access operator, ResourceName name) {
    Supplier<View> found;
    synchronized (this) {
      found = state.store.keyOf(name) == Resource.NO_KEY ? null : lookUp(operator, name);
    }
    return found == null ? null : found.get();
  }

  /** Among those of the resources that exist, or 0. Later writes copy no table for this. */
  public synchronized long newestRevision(List<ResourceName> names) {
    return names.stream()
        .map(state.store::find)
        .mapToLong(found -> found == null ? 0 : found.revision())
        .max()
        .orElse(0);
  }

  /** The switches as of the last whole entry, by name. Later writes copy no table for this. */
  public synchronized Stream<Resource> switches() {
    return state.store.switches.inOrder().values().stream();
  }

  /** One of them, without the lock. It throws a {@link Refusal} if there is none. */
  public Switch switchCalled(String name) {
    if (switchesByName.get(name) instanceof Switch node) {
      return node;
    }
    throw Refusal.missing(ResourceName.ofSwitch(name));
  }

  /** As {@link #switches}, for the external networks. */
  public synchronized List<ExternalNetwork> externalNetworks() {
    return state
        .store
        .after(Resource.SYSTEM_TENANT, Kind.EXTERNAL_NETWORK, "")
        .map(ExternalNetwork.class::cast)
        .toList();
  }

  /** How an external network's addresses are used. It may throw {@link Refusal}. */
  public List<AddressUse> addressesOf(Access access, ResourceName network) {
    State copy;
    synchronized (this) {
      copy = state.toTryOn();
    }
    return AddressUse.of(copy, access, network);
  }

  /** Tries a change on the caller's thread, in a copy, or throws its {@link Refusal}. */
  public DryRun dryRun(Caller caller, List<Operation> ops, @Nullable Precondition precondition) {
    return dryRun(caller, ops, precondition, _ -> GuestSight.SEEN);
  }

  /** The same, beside switches that hold another cluster's rules: see {@link DryRun#on}. */
  public DryRun dryRun(
      Caller caller,
      List<Operation> ops,
      @Nullable Precondition precondition,
      Function<Switch, GuestSight> heard) {
    return dryRun(caller, ops, precondition, null, heard);
  }

  /** The same for what may be a revert. */
  public DryRun dryRun(
      Caller caller,
      List<Operation> ops,
      @Nullable Precondition precondition,
      @Nullable Reverting reverting,
      Function<Switch, GuestSight> heard) {
    Access access;
    State copy;
    synchronized (this) {
      access = state.tokens.authenticate(caller);
      copy = state.toTryOn();
    }
    return DryRun.on(copy, access, ops, precondition, reverting, heard);
  }

  private void showApplied() {
    catalog = null;
    switchesByName = state.store.switches.inOrder();
    shares = state.store.shares();
    appliedLog =
        new AppliedLog(
            position().cluster(), position().group(), state.successions.open(), state.installed);
  }

  public Position position() {
    return state.position;
  }

  /** Later entries are stamped with another clock, which now shows this time. */
  public synchronized void leaderBegins(long timeMillis) {
    if (state.levels.has(Feature.LEADERS_CLOCK_FOR_ANSWERS)) {
      state.answers.countFrom(timeMillis);
    }
  }

  /** Applies one log entry of encoded {@link Command}s, stamped with the leader's clock. */
  public Applied apply(long timeMillis, List<byte[]> commands) {
    return apply(timeMillis, commands, _ -> {});
  }

  /** The same. {@code meter} is called after each command, with null if it tried no change. */
  public synchronized Applied apply(
      long timeMillis, List<byte[]> commands, Consumer<@Nullable Cost> meter) {
    state.answers.tick(timeMillis, state.levels.current());
    OpenGroup group = new OpenGroup(state, timeMillis, commands.size());
    List<Result> results = new Commands(state, group, timeMillis).apply(commands, meter);
    state.installed.reached(position().group());
    var applied = new Applied(results, group.close());
    if (applied.group() != null && state.levels.has(Feature.GROUP_TIMES)) {
      state.times.add(timeMillis);
    }
    showApplied();
    return applied;
  }

  /**
   * Applies the changes of one group of another machine, as an operator's and as if every switch
   * kept up. From group 1 on, this gives that machine's resources; only tombstones may go sooner.
   */
  public Applied replay(List<Change> changes) {
    return replay(state.levels.current(), changes);
  }

  /** Replays a group that was applied at this feature level, by a machine with this one's id. */
  public synchronized Applied replay(int level, List<Change> changes) {

    state.tombstones.replayed = true;
    OpenGroup group = new OpenGroup(state, 0, changes.size());
    new LevelRise(state, group).rewrite(level, false);
    state.settle(position().group(), IntSet.of(), Map.of());
    if (changes.isEmpty()) {
      group.keep();
    }
    List<Result> results =
        changes.stream().map(change -> group.submit(Access.OPERATOR, change, null)).toList();
    var applied = new Applied(results, group.close());
    showApplied();
    return applied;
  }

  /** It takes time for each release that awaits settling. */
  public Departures departures(List<Integer> switchKeys) {
    return state.departures(switchKeys);
  }

  public StaleSwitches leavers() {
    return new StaleSwitches(state);
  }

  /** Whether a {@link Command.Settle} could free anything. */
  public boolean awaitsSettling() {
    return new Settling(state).isAwaited();
  }

  /**
   * The command that records what is known, in which all switches of the shards that are away lag.
   * The machine must have applied its group, if there are such shards.
   */
  public Command.Settle settling(Settled known) {
    return new Settling(state).command(known);
  }

  /** The limit that the log has put into effect, or null if none yet. */
  public @Nullable Long rulesPerChange() {
    return state.rulesPerChange;
  }

  /** See {@code Tenant.share}. Thread-safe. */
  public int shareOf(int tenant) {
    return shares.getOrDefault(tenant, 1);
  }

  /** Who the caller is, or null if its token is not known here yet or any more. Thread-safe. */
  public @Nullable Access accessOf(Caller caller) {
    return state.tokens.find(caller);
  }

  public View get(Caller caller, ResourceName name) {
    return new Views(state.store).of(resource(caller, name), state.tokens.authenticate(caller));
  }

  /** The saved form, which holds placement: not for showing to a tenant. */
  public Resource resource(Caller caller, ResourceName name) {
    Access access = state.tokens.authenticate(caller);
    access.checkRead(name);
    Resource resource = state.store.find(name);
    if (resource == null) {
      ResourceName tenant = ResourceName.ofTenant(name.tenant());
      throw Refusal.missing(
          name.kind().inTenant() && state.store.find(tenant) == null ? tenant : name);
    }
    return resource;
  }

  /** The live resource with this key. */
  public @Nullable Resource find(Kind kind, int key) {
    return state.store.find(kind, key);
  }

  /** A tenant and all that it owns, or nothing if there is no such tenant. */
  public List<Resource> resourcesOf(int tenant) {
    Resource owner = find(Kind.TENANT, tenant);
    List<Resource> resources = new ArrayList<>();
    if (owner != null) {
      resources.add(owner);
      resources.addAll(state.store.referrers(owner));
    }
    return resources;
  }

  /** A tenant's tokens, or the system tenant's, oldest first. */
  public List<Grant> grants(int tenant) {
    return state.tokens.of(tenant);
  }

  /** How many live resources of a kind there are. */
  public int count(Kind kind) {
    return state.store.count(kind);
  }

  /** Whether an answer is kept for the caller's idempotency key. Thread-safe. */
  public synchronized boolean hasAnswer(Access caller, String key) {
    return state.answers.has(caller, key);
  }

  /** What applying a change again would give, if its answer is kept; or else null. Thread-safe. */
  public @Nullable Result keptAnswer(byte[] command) {
    var logged = new Logged(command);
    var submit = (Command.Submit) logged.command;
    Answers.Key key = logged.key(state.tokens.authenticate(submit.caller()));
    synchronized (this) {
      return key == null ? null : state.answers.kept(key, submit.change().ops());
    }
  }

  /** For a {@link Command.Dated}. Thread-safe. */
  public long answersClock() {
    return state.answers.clock();
  }

  /** Thread-safe. Loading a snapshot replaces it. */
  public AnswerRooms answerRooms() {
    return state.rooms;
  }

  /** The size of the answers that are kept for idempotency keys. */
  public long rememberedBytes() {
    return state.answers.bytes();
  }

  /** How long until the caller may use a new idempotency key. Any thread may ask the supplier. */
  public Supplier<Duration> untilRoomForAnswers(Access caller) {
    return state.answers.untilRoom(caller);
  }

  public synchronized Image capture() {
    return new Image(state);
  }

  /** Replaces the state with what {@link Image#writeTo} wrote, or leaves it if that fails. */
  public synchronized void load(InputStream in) throws IOException {
    State loaded = Image.read(in);
    loaded.upPorts.name(loaded.store);
    state = loaded;
    showApplied();
  }

  public Store store() {
    return state.store;
  }
}
