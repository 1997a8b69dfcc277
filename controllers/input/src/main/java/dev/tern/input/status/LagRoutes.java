package dev.tern.input.status;

import dev.tern.config.command.Altered;
import dev.tern.config.field.ResourceName;
import dev.tern.config.store.Catalog;
import dev.tern.confirm.log.AwaitedChange;
import dev.tern.confirm.log.Departures;
import dev.tern.confirm.report.LaggingSwitch;
import dev.tern.confirm.tier.InstallStatus;
import dev.tern.confirm.tier.Shortfalls;
import dev.tern.input.history.GroupHistory;
import dev.tern.input.history.GroupHistory.Entry;
import dev.tern.input.history.SavedChange;
import dev.tern.input.http.Call;
import dev.tern.input.http.Routes;
import dev.tern.input.http.Workers;
import dev.tern.input.replica.Configuration;
import dev.tern.input.waits.InstallWaits;
import dev.tern.model.Kind;
import dev.tern.model.Resource;
import dev.tern.node.http.Response;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What waits for one switch. Like the status, it needs no majority. */
public record LagRoutes(
    Configuration configuration, GroupHistory history, InstallWaits waits, Workers workers) {
  private static final int SCANNED_BYTES = 16 << 20;
  private static final int LISTED_CHANGES = 100;
  private static final int MOST_ASKED = 2000;

  /**
   * @param changes the oldest
   * @param atLeast further changes may wait, besides the {@code count}
   * @param unknown the switch may have these changes, and nobody has heard it say so
   */
  record Waiting(
      String name,
      List<String> tenants,
      int count,
      boolean atLeast,
      boolean unknown,
      List<Held> changes) {}

  /** A change, by its first operation. */
  record Held(long group, String time, String caller, String first, int operations) {}

  public void addTo(Routes routes) {
    routes.forOperators(
        "GET /v1/status/switches/{name}",
        call -> {
          var heard = new CompletableFuture<InstallStatus>();
          waits.installs().status(heard::complete);
          return heard
              .thenComposeAsync(status -> waiting(call, status), workers.bulk())
              .thenApply(Response::json);
        });
  }

  private CompletableFuture<Waiting> waiting(Call call, InstallStatus status) {
    String name = call.variable("name");
    LaggingSwitch late =
        status.lagging().stream()
            .filter(each -> each.name().equals(name) && !each.gone())
            .min(Comparator.comparing(LaggingSwitch::deleted))
            .orElse(null);
    Catalog catalog = configuration.current();
    if (late == null) {
      int key = catalog.resource(call.access(), ResourceName.ofSwitch(name)).key();
      return configuration
          .peek(machine -> machine.departures(List.of(key)))
          .thenComposeAsync(left -> unconfirmed(name, key, status, catalog, left), workers.bulk());
    }
    return CompletableFuture.completedFuture(lacking(name, late, status, catalog));
  }

  /**
   * For a switch of which no chassis controller has anything bad to say. If none speaks for it, or
   * changes have yet to reach them, it lacks those of its tenants that are not installed. A tenant
   * that has left it counts until it has confirmed that.
   */
  private CompletableFuture<Waiting> unconfirmed(
      String name, int key, InstallStatus status, Catalog catalog, Departures left) {
    var carried = new IntOpenHashSet(left.tenants().getOrDefault(key, Set.of()));
    catalog
        .all(Resource.SYSTEM_TENANT, Kind.TENANT)
        .forEach(
            tenant ->
                catalog.forEachSwitchOf(
                    tenant.key(),
                    at -> {
                      if (at == key) {
                        carried.add(tenant.key());
                      }
                    }));
    Shortfalls shortfalls = status.shortfalls();
    long first =
        status.knows(key)
            ? status.firstOverdue(key, carried)
            : shortfalls.confirmedThrough(key) + 1;
    GroupHistory.Run run = history.run(first, SCANNED_BYTES);
    List<SavedChange> concerning =
        run.entries().stream()
            .flatMap(entry -> entry.changes().stream())
            .filter(change -> !change.idle() && !shortfalls.had(key, change.reach().awaited()))
            .filter(
                change ->
                    change.reach().switches().contains(key)
                        || change.reach().tenants().stream()
                            .mapToInt(Integer::intValue)
                            .anyMatch(carried::contains))
            .limit(MOST_ASKED)
            .toList();
    List<CompletableFuture<Boolean>> installed =
        concerning.stream().map(change -> waits.confirmed(change.reach(), workers.bulk())).toList();
    return CompletableFuture.allOf(installed.toArray(CompletableFuture[]::new))
        .thenApplyAsync(
            _ -> {
              List<SavedChange> open =
                  IntStream.range(0, concerning.size())
                      .filter(i -> !installed.get(i).join())
                      .mapToObj(concerning::get)
                      .toList();
              Set<Integer> tenants = new HashSet<>();
              open.forEach(change -> tenants.addAll(change.reach().tenants()));
              tenants.retainAll(carried);
              return new Waiting(
                  name,
                  names(tenants, catalog),
                  open.size(),
                  concerning.size() == MOST_ASKED || cutShort(run, first),
                  !status.knows(key) || !open.isEmpty(),
                  open.stream().limit(LISTED_CHANGES).map(LagRoutes::held).toList());
            },
            workers.bulk());
  }

  private Waiting lacking(String name, LaggingSwitch late, InstallStatus status, Catalog catalog) {
    Shortfalls shortfalls = status.shortfalls();
    long first = shortfalls.firstGroup(late);
    Set<Integer> tenants = new HashSet<>(late.spoiled());
    List<Held> held = new ArrayList<>();
    int count = 0;
    GroupHistory.Run run = history.run(first, SCANNED_BYTES);
    for (Entry entry : run.entries()) {
      for (SavedChange change : entry.changes()) {
        List<Integer> waiting =
            change.reach().tenants().stream()
                .filter(
                    tenant -> shortfalls.holdsUp(late, new AwaitedChange(entry.group(), tenant)))
                .toList();
        if (!change.idle() && shortfalls.holdsUp(late, change.reach().awaited())) {
          tenants.addAll(waiting);
          if (count++ < LISTED_CHANGES) {
            held.add(held(change));
          }
        }
      }
    }
    boolean partial = !late.lacks().isEmpty() && cutShort(run, first);
    if (partial) {
      late.lacks().forEach(lack -> tenants.add(lack.tenant()));
    }
    return new Waiting(name, names(tenants, catalog), count, partial, false, held);
  }

  private static boolean cutShort(GroupHistory.Run run, long first) {
    return run.first() > Math.max(1, first)
        || run.entries().stream().mapToLong(entry -> entry.encoded().length).sum() >= SCANNED_BYTES;
  }

  private static List<String> names(Set<Integer> tenants, Catalog catalog) {
    return tenants.stream()
        .flatMap(key -> Stream.ofNullable(catalog.find(Kind.TENANT, key)))
        .map(Resource::name)
        .sorted()
        .toList();
  }

  private static Held held(SavedChange change) {
    List<Altered.Step> steps = change.altered().steps(change.change().ops());
    SavedChange.Origin origin = change.origin();
    return new Held(
        change.reach().group(),
        Instant.ofEpochMilli(origin.timeMillis()).toString(),
        origin.who(),
        steps.getFirst().verb() + " " + steps.getFirst().target(),
        steps.size());
  }
}
