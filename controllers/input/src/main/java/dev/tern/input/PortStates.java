package dev.tern.input;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.tern.config.Access;
import dev.tern.config.Catalog;
import dev.tern.config.View;
import dev.tern.confirm.TakenSeats;
import dev.tern.input.InstallWaits.Standing;
import dev.tern.model.Kind;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.node.FeatureLevel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;

/**
 * Whether ports are up, by what chassis controllers tell this node just now. Nothing of it is
 * saved, so a port that nobody vouches for is down. Thread-safe.
 */
final class PortStates {
  /** Only a port has this member, and a quote in a user's text is escaped. */
  private static final Pattern DOWN = Pattern.compile("\"up\":false");

  private final TakenSeats seats;
  private final Configuration configuration;
  private final Queue<Wait> waits = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean reviewing = new AtomicBoolean();

  PortStates(TakenSeats seats, Configuration configuration) {
    this.seats = seats;
    this.configuration = configuration;
  }

  /** A resource as a read shows it. An older member would not take {@code up} back in a write. */
  View show(Catalog catalog, Access reader, Resource resource) {
    View view = catalog.view(reader, resource);
    return resource instanceof Port port && port.ifaceId() != null ? view.withUp(up(port)) : view;
  }

  /** Whether any of these may be a port that is up. Only a worker can find out. */
  boolean mustLookUp(List<View> written) {
    return !seats.switches().isEmpty() && written.stream().anyMatch(PortStates::isPort);
  }

  /** What a change wrote, with each port as up or down as a read would show it. */
  List<View> show(List<View> written, boolean lookUp) {
    if (configuration.levels().current() < FeatureLevel.IDENTITY) {
      return written;
    }
    Catalog catalog = lookUp ? configuration.current() : null;
    List<View> shown = new ArrayList<>(written.size());
    for (View view : written) {
      boolean up = catalog != null && catalog.find(view.id()) instanceof Port port && up(port);
      shown.add(isPort(view) ? view.withUp(up) : view);
    }
    return shown;
  }

  /**
   * Brings printed resources up to date, which were {@link #show shown} with every port down.
   *
   * @param ports the {@link #keysOf keys} of the ports among them
   */
  byte[] refresh(byte[] printed, int[] ports) {
    if (ports.length == 0 || seats.switches().isEmpty()) {
      return printed;
    }
    Catalog catalog = configuration.current();
    var keys = Arrays.stream(ports).iterator();
    return DOWN.matcher(new String(printed, ISO_8859_1))
        .replaceAll(
            _ ->
                "\"up\":"
                    + (catalog.find(Kind.PORT, keys.nextInt()) instanceof Port port && up(port)))
        .getBytes(ISO_8859_1);
  }

  private static boolean isPort(View view) {
    return view.id().kind() == Kind.PORT;
  }

  /** How a change stands once it is installed, and then once the ports that it wrote are up. */
  CompletableFuture<Standing> after(
      CompletableFuture<Standing> installing, Call call, List<View> written, Executor worker) {
    return CompletableFuture.supplyAsync(() -> keysOf(written), worker)
        .thenCompose(
            ports ->
                installing.thenComposeAsync(
                    stands ->
                        until(call, ports)
                            .thenApply(
                                up -> new Standing(stands.installed(), stands.pending(), up)),
                    worker));
  }

  /** A port that is gone has no key. */
  int[] keysOf(List<View> written) {
    Catalog catalog = configuration.current();
    return written.stream()
        .filter(PortStates::isPort)
        .map(view -> catalog.find(view.id()))
        .mapToInt(port -> port == null ? Resource.NO_KEY : port.key())
        .toArray();
  }

  /**
   * Gives true once the ports are all up, and false once one is deleted, the client has left, or
   * its timeout has run out. Call on a worker.
   */
  CompletableFuture<Boolean> until(Call call, int... ports) {
    var wait = new Wait(call.request().over(), ports, call.installDeadline());
    if (!wait.settle(configuration.current())) {
      waits.add(wait);
    }
    return wait.result;
  }

  /** Has every wait looked at once. Call often, with a worker that runs one job at a time. */
  void reviewOn(Executor worker) {
    if (!waits.isEmpty() && !reviewing.getAndSet(true)) {
      worker.execute(this::review);
    }
  }

  private void review() {
    reviewing.set(false);
    // A wait that joins meanwhile may be for a change that this catalog lacks.
    List<Wait> due = List.copyOf(waits);
    Catalog catalog = configuration.current();
    due.forEach(wait -> wait.settle(catalog));
    waits.removeIf(wait -> wait.result.isDone());
  }

  private boolean up(Port port) {
    Port.Binding at = port.binding();
    return at != null && seats.on(at.switchKey()).contains(at.seat());
  }

  private final class Wait {
    final CompletableFuture<Boolean> result = new CompletableFuture<>();
    private final CompletableFuture<?> over;
    private final int[] ports;
    private final long deadline;

    /** The port that was down last time. Starting there makes most looks short. */
    private int first;

    Wait(CompletableFuture<?> over, int[] ports, long deadline) {
      this.over = over;
      this.ports = ports;
      this.deadline = deadline;
    }

    boolean settle(Catalog catalog) {
      for (int seen = 0; seen < ports.length; seen++, first = (first + 1) % ports.length) {
        Port port = (Port) catalog.find(Kind.PORT, ports[first]);
        if (port == null || !up(port)) {
          boolean ended = port == null || over.isDone() || System.nanoTime() - deadline >= 0;
          return ended && result.complete(false);
        }
      }
      return result.complete(true);
    }
  }
}
