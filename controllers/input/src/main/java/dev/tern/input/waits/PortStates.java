package dev.tern.input.waits;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tern.config.field.ResourceName;
import dev.tern.config.schema.Operation;
import dev.tern.config.schema.View;
import dev.tern.config.store.Catalog;
import dev.tern.input.clock.Duties;
import dev.tern.input.health.ClusterHealth;
import dev.tern.input.health.UnheardSwitches;
import dev.tern.input.http.ApiException;
import dev.tern.input.http.Call;
import dev.tern.input.replica.Configuration;
import dev.tern.input.waits.InstallWaits.Standing;
import dev.tern.model.Kind;
import dev.tern.model.Resource;
import dev.tern.node.Feature;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Shows whether ports are up, as far as this node has applied the log, and waits. What the log says
 * of an {@link UnheardSwitches unheard switch} is marked as stale, and ends no wait. Thread-safe.
 */
public final class PortStates {
  /** Only a port has these members, and a quote in a user's text is escaped. */
  private static final Pattern UP = Pattern.compile("\"up\":(?:true(?:,\"up_stale\":true)?|false)");

  private enum State {
    DOWN("\"up\":false"),
    UP("\"up\":true"),
    STALE("\"up\":true,\"up_stale\":true");

    private final String printed;

    State(String printed) {
      this.printed = printed;
    }
  }

  private final Configuration configuration;
  private final ClusterHealth health;
  private final UnheardSwitches unheard;
  private final Executor reviewer;
  private final Queue<Wait> waits = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean reviewing = new AtomicBoolean();

  /**
   * @param reviewer runs one job at a time
   */
  public PortStates(
      Configuration configuration,
      ClusterHealth health,
      UnheardSwitches unheard,
      Executor reviewer) {
    this.health = health;
    this.unheard = unheard;
    this.configuration = configuration;
    this.reviewer = reviewer;
  }

  private State stateOf(ResourceName port, boolean foundUp) {
    if (foundUp) {
      return State.UP;
    }
    int switchKey = configuration.upPorts().upOn(port);
    return switchKey == Resource.NO_KEY
        ? State.DOWN
        : unheard.includes(switchKey) ? State.STALE : State.UP;
  }

  /** Whether some port would be shown as stale. */
  public boolean anyStale() {
    return unheard.any();
  }

  /**
   * Shows ports as the log has them.
   *
   * @param allUp whether a wait has just found every port up, which its answer must not contradict
   */
  public List<View> show(List<View> written, boolean allUp) {
    List<View> shown = new ArrayList<>(written);
    shown.replaceAll(view -> show(view, allUp));
    return shown;
  }

  public View show(View view, boolean foundUp) {
    if (!hasUp(view)) {
      return view;
    }
    State state = stateOf(view.id(), foundUp);
    return state == State.STALE ? view.withStaleUp() : view.withUp(state == State.UP);
  }

  /** For a follower's copy, where no event would take a mark away again. */
  public View showUnmarked(View view) {
    return hasUp(view) ? view.withUp(configuration.upPorts().isUp(view.id())) : view;
  }

  /** An older member would not take {@code up} back in a write. */
  private boolean hasUp(View view) {
    return isPort(view) && configuration.levels().has(Feature.UP_FIELD);
  }

  /** Brings resources up to date that were {@link #show shown} and printed, with these ports. */
  public byte[] refresh(byte[] printed, List<ResourceName> ports, boolean allUp) {
    var each = ports.iterator();
    return ports.isEmpty()
        ? printed
        : UP.matcher(new String(printed, ISO_8859_1))
            .replaceAll(_ -> stateOf(each.next(), allUp).printed)
            .getBytes(ISO_8859_1);
  }

  private static boolean isPort(View view) {
    return view.id().kind() == Kind.PORT;
  }

  public static List<ResourceName> among(List<View> written) {
    return written.stream().filter(PortStates::isPort).map(View::id).toList();
  }

  /** The ports that the operations write and leave in place. An answer may come without them. */
  public static List<ResourceName> writtenBy(List<Operation> ops) {
    Map<String, Set<ResourceName>> byTenant = new HashMap<>();
    for (Operation op : ops) {
      ResourceName name = op.target();
      boolean deletes = op.verb() == Operation.Verb.DELETE;
      if (name.kind() == Kind.PORT) {
        Set<ResourceName> ports = byTenant.computeIfAbsent(name.tenant(), _ -> new HashSet<>());
        var _ = deletes ? ports.remove(name) : ports.add(name);
      } else if (name.kind() == Kind.TENANT && op.cascade()) {
        byTenant.remove(name.name());
      }
    }
    return byTenant.values().stream().flatMap(Set::stream).toList();
  }

  /**
   * How a change stands once it is installed, and then once the ports are up.
   *
   * @param doubt what to fail with if this controller cannot tell, or null to go by what it knows
   */
  public CompletableFuture<Standing> after(
      CompletableFuture<Standing> installing,
      Call call,
      WrittenPorts ports,
      Executor worker,
      @Nullable Supplier<ApiException> doubt) {
    return installing.thenComposeAsync(
        stands ->
            until(call, ports.names, doubt != null)
                .exceptionallyCompose(
                    _ -> doubt == null ? completedFuture(false) : failedFuture(doubt.get()))
                .thenApplyAsync(
                    up -> stands.withUp(up && !ports.anyReplaced(configuration)), worker),
        worker);
  }

  /**
   * Gives true once the ports are all up, and false once one is deleted, the client has left, or
   * its timeout has run out. A controller that was out of touch meanwhile first catches up and
   * listens for a moment, and fails if it cannot.
   *
   * @param givesUp whether one that is stranded does so before the timeout
   */
  public CompletableFuture<Boolean> until(Call call, List<ResourceName> ports, boolean givesUp) {
    long arrived = call.request().arrivedNanos();
    long deadline = call.installDeadline();
    BooleanSupplier left = call.request().over()::isDone;
    BooleanSupplier stranded = () -> givesUp && health.stranded(arrived) && !configuration.ready();
    return await(ports, deadline, () -> left.getAsBoolean() || stranded.getAsBoolean())
        .thenCompose(
            up ->
                up || !health.lapsedSince(arrived)
                    ? completedFuture(up)
                    : configuration.caughtUp().thenCompose(_ -> awaitAgain(ports, deadline, left)));
  }

  private CompletableFuture<Boolean> awaitAgain(
      List<ResourceName> ports, long deadline, BooleanSupplier left) {
    long now = System.nanoTime();
    return await(ports, now + Math.max(deadline - now, InstallWaits.HEARING_NANOS), left)
        .thenCompose(
            up ->
                up
                    ? completedFuture(true)
                    : configuration.caughtUp().thenCompose(_ -> await(ports, now, left)));
  }

  private CompletableFuture<Boolean> await(
      List<ResourceName> ports, long deadline, BooleanSupplier over) {
    var wait = new Wait(over, ports, deadline);
    waits.add(wait);
    configuration.upPorts().atNextUp(this::wake);
    wait.endIfUp();
    return wait.result;
  }

  private void wake() {
    reviewer.execute(
        () -> {
          configuration.upPorts().atNextUp(this::wake);
          waits.removeIf(Wait::endIfUp);
        });
  }

  /** Ends the waits that have failed. Call often. */
  private void review() {
    if (!waits.isEmpty() && !reviewing.getAndSet(true)) {
      reviewer.execute(this::endFailed);
    }
  }

  private void endFailed() {
    reviewing.set(false);
    // A wait that joins meanwhile may be for a change that this catalog lacks.
    List<Wait> due = List.copyOf(waits);
    Catalog catalog = configuration.current();
    due.forEach(wait -> wait.endIfFailed(catalog));
    waits.removeIf(wait -> wait.result.isDone());
  }

  private final class Wait {
    final CompletableFuture<Boolean> result = new CompletableFuture<>();
    private final BooleanSupplier over;
    private final List<ResourceName> ports;
    private final long deadline;

    /** The port that was down last time. Starting there makes most looks short. */
    private volatile int first;

    Wait(BooleanSupplier over, List<ResourceName> ports, long deadline) {
      this.over = over;
      this.ports = ports;
      this.deadline = deadline;
    }

    boolean endIfUp() {
      for (int seen = 0, start = first; seen < ports.size(); seen++) {
        int place = (start + seen) % ports.size();
        if (stateOf(ports.get(place), false) != State.UP) {
          first = place;
          return false;
        }
      }
      result.complete(true);
      return true;
    }

    void endIfFailed(Catalog catalog) {
      if (!endIfUp()
          && (catalog.find(ports.get(first)) == null
              || over.getAsBoolean()
              || System.nanoTime() - deadline >= 0)) {
        result.complete(false);
      }
    }
  }

  public void addTo(Duties duties) {
    duties.every(TimeUnit.MILLISECONDS.toNanos(20), this::review);
  }
}
