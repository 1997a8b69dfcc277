package dev.tern.input.write;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tern.config.change.DryRun;
import dev.tern.config.change.GuestCutoff;
import dev.tern.config.command.Reverting;
import dev.tern.config.field.Problem;
import dev.tern.config.field.Refusal;
import dev.tern.config.field.ResourceName;
import dev.tern.config.schema.Access;
import dev.tern.config.schema.Operation;
import dev.tern.config.schema.View;
import dev.tern.config.store.Catalog;
import dev.tern.confirm.Installs;
import dev.tern.confirm.report.Adoption;
import dev.tern.input.http.Call;
import dev.tern.input.http.Responses;
import dev.tern.input.http.Workers;
import dev.tern.input.replica.Configuration;
import dev.tern.input.replica.ForeignSwitches;
import dev.tern.input.waits.PortStates;
import dev.tern.model.Addresses;
import dev.tern.model.ConfigRecord;
import dev.tern.model.Kind;
import dev.tern.model.Resource;
import dev.tern.model.Switch;
import dev.tern.node.http.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/**
 * Answers dry runs. What a change does to rules is compiled here, except for an adoption: only the
 * switch can tell what it holds of another cluster. The counts tell of placement and of rules, so
 * only operators get them.
 */
record DryRunAnswers(
    Configuration configuration,
    Installs installs,
    PortStates ports,
    ForeignSwitches foreign,
    Workers workers) {
  CompletableFuture<Response> answer(
      Call call, List<Operation> ops, @Nullable Reverting reverting) {
    return configuration
        .caughtUp()
        .thenCompose(
            _ -> Workers.ifWanted(call, workers.compiler(call), () -> tryOut(call, ops, reverting)))
        .thenCompose(answer -> answer);
  }

  /** The running guests that a change would cut off: none if the log is to refuse it anyway. */
  CompletableFuture<List<GuestCutoff>> cutoffs(
      Call call, List<Operation> ops, @Nullable Reverting reverting) {
    return configuration
        .caughtUp()
        .thenCompose(
            _ ->
                Workers.ifWanted(
                    call,
                    workers.bulk(call),
                    () -> {
                      try {
                        DryRun run = configuration.dryRun(call, ops, reverting, foreign, true);
                        return call.flag("spare_running")
                            ? run.cutsOff()
                            : run.cutsOffUnlessDisabled();
                      } catch (Refusal refusal) {
                        if (refusal.problem().temporary()) {
                          throw refusal;
                        }
                        return List.of();
                      }
                    }));
  }

  /** Throws the refusal that a revert would get, unless the switches' progress may end that. */
  void check(Call call, List<Operation> ops, Reverting reverting) {
    try {
      var _ = configuration.dryRun(call, ops, reverting, foreign, false);
    } catch (Refusal refusal) {
      if (refusal.problem().code() != Problem.Code.UNSETTLED) {
        throw refusal;
      }
    }
  }

  private CompletableFuture<Response> tryOut(
      Call call, List<Operation> ops, @Nullable Reverting reverting) {
    DryRun run = configuration.dryRun(call, ops, reverting, foreign, false);
    return call.access().role() == Access.Role.OPERATOR
        ? counted(run)
        : completedFuture(print(run, _ -> {}));
  }

  private CompletableFuture<Response> counted(DryRun run) {
    Catalog catalog = run.before();
    RuleImpact impact = RuleImpact.of(run);
    List<Switch> adopted = adopted(run, catalog);
    if (adopted.isEmpty()) {
      return completedFuture(print(run, json -> write(json, impact)));
    }
    var effects = new CompletableFuture<Map<Integer, Adoption.Effect>>();
    installs.preview(
        adopted.stream()
            .filter(node -> node.deleted() || catalog.find(Kind.SWITCH, node.key()) != null)
            .map(node -> new Adoption(node.key(), node.adoptFrom(), catalog.position().group()))
            .toList(),
        effects::complete);
    return effects.thenApplyAsync(
        found -> {
          List<String> uncounted = new ArrayList<>();
          Set<Integer> named = new TreeSet<>(Integer::compareUnsigned);
          for (Switch node : adopted) {
            Adoption.Effect effect = found.get(node.key());
            if (effect == null) {
              uncounted.add(node.name());
            } else {
              impact.count(node.key(), effect.added(), effect.removed());
              named.addAll(effect.tunnelIps());
            }
          }
          catalog
              .all(Resource.SYSTEM_TENANT, Kind.SWITCH)
              .forEach(node -> named.remove(((Switch) node).tunnelIp()));
          adopted.forEach(node -> named.remove(node.tunnelIp()));
          return print(
              run,
              json -> {
                write(json, impact);
                writeAny(json, "uncounted_switches", uncounted);
                writeAny(
                    json, "unregistered_tunnel_ips", named.stream().map(Addresses::ip).toList());
              });
        },
        workers.bulk());
  }

  private static List<Switch> adopted(DryRun run, Catalog catalog) {
    List<Switch> adopted = new ArrayList<>();
    for (ConfigRecord record : run.records()) {
      if (record instanceof ConfigRecord.Put(Switch node)
          && node.adoptFrom() != 0
          && !(catalog.find(Kind.SWITCH, node.key()) instanceof Switch old
              && old.adoptFrom() == node.adoptFrom())) {
        adopted.add(node);
      }
    }
    return adopted;
  }

  private static void write(JsonGenerator json, RuleImpact impact) {
    json.writeNumberProperty("rules_added", impact.added())
        .writeNumberProperty("rules_removed", impact.removed())
        .writeNumberProperty("switches", impact.switches());
  }

  private static void writeAny(JsonGenerator json, String name, List<String> values) {
    if (!values.isEmpty()) {
      json.writeArrayPropertyStart(name);
      values.forEach(json::writeString);
      json.writeEndArray();
    }
  }

  private Response print(DryRun run, Consumer<JsonGenerator> counts) {
    return Responses.object(
        json -> {
          counts.accept(json.writeObjectPropertyStart("dry_run"));
          List<GuestCutoff> cut = run.cutsOff();
          if (!cut.isEmpty()) {
            json.writePOJOProperty("cuts_off", cut);
          }
          writeViews(json.writeEndObject(), "resources", run.answer().resources());
          if (run.alsoChanged().iterator().hasNext()) {
            writeViews(json, "also_changed", run.alsoChanged());
          }
          if (!run.alsoDeleted().isEmpty()) {
            json.writeArrayPropertyStart("also_deleted");
            for (ResourceName name : run.alsoDeleted()) {
              View.writeName(json.writeStartObject(), name);
              json.writeEndObject();
            }
            json.writeEndArray();
          }
        });
  }

  private void writeViews(JsonGenerator json, String name, Iterable<View> views) {
    json.writeArrayPropertyStart(name);
    for (View view : views) {
      if (!Responses.writeWithinLimit(json, ports.show(view, false))) {
        throw new Refusal(
            Problem.Code.TOO_LARGE,
            "the change is valid, but the answer to its dry run would be longer than "
                + (Responses.LONGEST_ANSWER >> 20)
                + " MiB");
      }
    }
    json.writeEndArray();
  }
}
