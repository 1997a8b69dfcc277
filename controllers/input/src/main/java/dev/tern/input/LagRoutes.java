package dev.tern.input;

import dev.tern.config.Altered;
import dev.tern.config.Catalog;
import dev.tern.config.ResourceName;
import dev.tern.confirm.AwaitedChange;
import dev.tern.confirm.InstallStatus;
import dev.tern.confirm.Installs;
import dev.tern.confirm.LaggingSwitch;
import dev.tern.confirm.Shortfalls;
import dev.tern.input.GroupHistory.Entry;
import dev.tern.model.Kind;
import dev.tern.model.Resource;
import dev.tern.node.http.Response;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** What waits for one switch. Like the status, it needs no majority. */
record LagRoutes(
    Configuration configuration, GroupHistory history, Installs installs, Workers workers) {
  private static final int SCANNED_BYTES = 16 << 20;
  private static final int LISTED_CHANGES = 100;

  /**
   * @param changes the oldest
   * @param atLeast further changes may wait, besides the {@code count}
   */
  record Waiting(
      String name, List<String> tenants, int count, boolean atLeast, List<Held> changes) {}

  /** A change, by its first operation. */
  record Held(long group, String time, String caller, String first, int operations) {}

  void addTo(Routes routes) {
    routes.forOperators(
        "GET /v1/status/switches/{name}",
        call -> {
          var heard = new CompletableFuture<InstallStatus>();
          installs.status(heard::complete);
          return heard.thenApplyAsync(
              status -> Response.json(waiting(call, status)), workers.bulk());
        });
  }

  private Waiting waiting(Call call, InstallStatus status) {
    String name = call.variable("name");
    LaggingSwitch late =
        status.lagging().stream()
            .filter(each -> each.name().equals(name) && !each.gone())
            .findAny()
            .orElse(null);
    Catalog catalog = configuration.current();
    if (late == null) {
      int key = catalog.resource(call.access(), ResourceName.ofSwitch(name)).key();
      return new Waiting(name, List.of(), 0, !status.knows(key), List.of());
    }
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
    boolean partial =
        !late.lacks().isEmpty()
            && (run.first() > Math.max(1, first)
                || (!run.entries().isEmpty()
                    && run.entries().stream().mapToLong(entry -> entry.encoded().length).sum()
                        >= SCANNED_BYTES));
    if (partial) {
      late.lacks().forEach(lack -> tenants.add(lack.tenant()));
    }
    return new Waiting(
        name,
        tenants.stream()
            .flatMap(key -> Stream.ofNullable(catalog.find(Kind.TENANT, key)))
            .map(Resource::name)
            .sorted()
            .toList(),
        count,
        partial,
        held);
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
