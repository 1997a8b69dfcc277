package dev.tern.input.replica;

import dev.tern.config.ConfigMachine;
import dev.tern.config.command.Command;
import dev.tern.config.command.Group;
import dev.tern.config.command.Result;
import dev.tern.config.state.HistoryOpening;
import dev.tern.config.store.Catalog;
import dev.tern.consensus.StateMachine;
import dev.tern.consensus.StateMachine.Part;
import dev.tern.input.admission.ApplyTimer;
import dev.tern.input.history.GroupHistory;
import dev.tern.input.history.RecentGroups;
import dev.tern.input.http.InputMetrics;
import dev.tern.input.publish.GroupPublisher;
import dev.tern.input.trail.AuditTrail;
import dev.tern.input.trail.PastTrail;
import dev.tern.model.Kind;
import dev.tern.node.Feature;
import dev.tern.node.Member;
import dev.tern.node.map.MapDesk;
import dev.tern.node.map.ShardMap;
import dev.tern.stream.Position;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies the log to the configuration. Each group is sent downstream first, since that is what
 * install time waits for, and then recorded. The accessors may be called from any thread.
 */
public final class AppliedState implements StateMachine<Result> {
  private static final Logger LOG = LoggerFactory.getLogger(AppliedState.class);

  private final ConfigMachine machine;
  private final GroupPublisher publisher;
  private final BooleanSupplier leading;
  private final GroupHistory history;
  private final RecentGroups recent;
  private final AuditTrail trail;
  private final PastTrail past;
  private final Consumer<Group> observer;
  private final Runnable onSkip;
  private final ApplyTimer meter;
  private final LongSupplier witnessed;
  private final Supplier<ShardMap> maps;
  private final MapDesk desk;
  private long index;

  private volatile long cluster;
  private volatile int switches;
  private volatile long switchesChanged;

  public AppliedState(
      ConfigMachine machine,
      GroupPublisher publisher,
      BooleanSupplier leading,
      GroupHistory history,
      RecentGroups recent,
      AuditTrail trail,
      PastTrail past,
      Consumer<Group> observer,
      Runnable onSkip,
      ApplyTimer meter,
      LongSupplier witnessed,
      Supplier<ShardMap> maps,
      MapDesk desk) {
    this.desk = desk;
    this.maps = maps;
    this.machine = machine;
    this.publisher = publisher;
    this.leading = leading;
    this.history = history;
    this.recent = recent;
    this.trail = trail;
    this.past = past;
    this.observer = observer;
    this.onSkip = onSkip;
    this.meter = meter;
    this.witnessed = witnessed;
  }

  @Override
  public void found(long clusterId) {
    machine.takeId(clusterId);
    restart();
  }

  @Override
  public void begin(int level) {
    pass(machine.begin(level), System.currentTimeMillis());
  }

  @Override
  public Opening openHistory(boolean restored, long inReceipts) {
    HistoryOpening opening =
        machine.openHistory(
            restored,
            System.currentTimeMillis(),
            Math.max(inReceipts, witnessed.getAsLong()),
            new Random());
    List<byte[]> commands = opening.commands().stream().map(Command::encode).toList();
    return new Opening(opening.timeMillis(), opening.level(), commands, opening.skips());
  }

  @Override
  public boolean startHistory(long timeMillis, boolean begun) {
    long kept = machine.position().group();
    boolean started = machine.startHistory(timeMillis, begun);
    if (started) {
      LOG.warn(
          "a new history starts at group {}; any change after group {} is lost, and tokens must"
              + " be issued again",
          machine.position().group(),
          kept);
      restart();
    }
    return started;
  }

  @Override
  public void restore(InputStream image) throws IOException {
    Catalog before = machine.catalog();
    long began = machine.historyBegan();
    long millis = machine.groupTimes().lastMillis();
    machine.load(image);
    if (machine.position().cluster() == before.position().cluster()
        && machine.position().group() > before.position().group()
        && machine.historyBegan() == began
        && machine.levels().has(Feature.GROUP_TIMES)) {
      long latest = machine.groupTimes().lastMillis();
      past.leap(
          before, machine.catalog(), machine.groupTimes().between(millis, latest).from(), latest);
    }
    restart();
  }

  private void restart() {
    Position position = machine.position();
    cluster = position.cluster();
    recent.restart(position, index);
    past.standsAt(position, machine.groupTimes().lastMillis());
    history.dates().add(index, machine.appliedLog().installed().through(), List.of(), group());
    onSkip.run();
    countSwitches();
    if (position.cluster() != 0) {
      publisher.restart();
    }
  }

  @Override
  public boolean takesEarlierTimes() {
    return machine.levels().has(Feature.ANSWERS_CLOCK_GOES_BACK);
  }

  @Override
  public void leaderBegins(long timeMillis) {
    machine.leaderBegins(timeMillis);
  }

  @Override
  public List<Result> apply(long timeMillis, List<byte[]> commands) {
    long start = System.nanoTime();
    ConfigMachine.Applied applied = machine.apply(timeMillis, commands, meter.start());
    pass(applied.group(), timeMillis);
    meter.finish(commands);
    commands.forEach(this::date);
    history.dates().reached(index);
    InputMetrics.observe(InputMetrics.APPLY, System.nanoTime() - start);
    return applied.results();
  }

  @Override
  public void enters(long entry) {
    index = entry;
  }

  private void date(byte[] command) {
    if (command[0] == Command.Installed.TYPE
        && Command.decode(command) instanceof Command.Installed(long through, var spans)) {
      history.dates().add(index, through, spans, group());
    }
  }

  private void pass(@Nullable Group group, long timeMillis) {
    if (group != null) {
      publisher.publish(group, leading.getAsBoolean());
      history.add(group);
      past.add(group, timeMillis);
      for (Result.Accepted answer : group.answers()) {
        if (!answer.switches().isEmpty()) {
          countSwitches();
        }
      }
      observer.accept(group);
    }
  }

  private void countSwitches() {
    switches = machine.count(Kind.SWITCH);
    switchesChanged = machine.position().group();
  }

  @Override
  public long mapNumber() {
    return maps.get().number();
  }

  @Override
  public List<Member> lowerNodes() {
    return maps.get().members();
  }

  @Override
  public List<Member> callers() {
    return desk.callers();
  }

  @Override
  public boolean awaitsCallers() {
    return desk.justOpened();
  }

  @Override
  public Image capture() {
    var captured = machine.capture();
    history.dates().reached(index);
    Runnable saveRecent = recent.capture(cluster);
    return new Image() {
      @Override
      public void writeTo(OutputStream out) throws IOException {
        saveRecent.run();
        trail.sync();
        past.sync();
        captured.writeHead(out);
      }

      @Override
      public List<Part> parts() {
        return captured.parts().stream().map(part -> new Part(part.id(), part::writeTo)).toList();
      }
    };
  }

  /** The cluster's id, or 0 before it is known. */
  public long cluster() {
    return cluster;
  }

  public GroupHistory history() {
    return history;
  }

  @Override
  public long group() {
    return history.newest();
  }

  public int switches() {
    return switches;
  }

  /** No switch has been written or deleted after this group. */
  public long switchesChanged() {
    return switchesChanged;
  }
}
