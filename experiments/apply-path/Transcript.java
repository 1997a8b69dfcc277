package dev.tern.input;

import dev.tern.config.Access;
import dev.tern.config.Caller;
import dev.tern.config.Command;
import dev.tern.config.ConfigMachine;
import dev.tern.config.Group;
import dev.tern.config.LogFile;
import dev.tern.config.Refusal;
import dev.tern.config.ResourceName;
import dev.tern.config.Result;
import dev.tern.config.View;
import dev.tern.model.Kind;
import dev.tern.model.Resource;
import dev.tern.node.Digests;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * Applies a log and prints digests of all that can be seen of it: FILE ENTRIES_PER_ROW. That is
 * answers, records, chain, history, dry runs, lists and resources. Two builds must print the same.
 * After each row the state is saved and loaded again.
 */
public final class Transcript {
  private static long digest;

  public static void main(String[] args) throws IOException {
    var machine = new ConfigMachine();
    machine.found(1);
    var history = new GroupHistory(1, System::nanoTime);
    var outcomes = new TreeMap<String, Long>();
    int entries = 0;
    try (var in = LogFile.open(args[0])) {
      for (LogFile.Entry entry; (entry = LogFile.read(in)) != null; ) {
        if (Command.decode(entry.commands().getFirst()) instanceof Command.Submit first) {
          read(() -> machine.dryRun(first.caller(), first.change().ops()));
          for (Resource tenant : owners(machine, first)) {
            note(machine.fanOut(new Access(tenant.key(), tenant.name()), first.change().ops()));
          }
        }
        var applied = machine.apply(entry.timeMillis(), entry.commands());
        for (Result result : applied.results()) {
          note(result);
          if (result instanceof Result.Accepted accepted) {
            accepted.resources().stream().map(View::toJson).forEach(Transcript::note);
          }
          String outcome = result instanceof Result.Refused no ? no.problem().code().name() : "ok";
          outcomes.merge(outcome, 1L, Long::sum);
        }
        Group group = applied.group();
        if (group != null) {
          note(group.position());
          group.changes().forEach(change -> note(change.toJson()));
          group.encoded().forEach(record -> digest = Digests.chain(digest, record));
          history.add(group);
          digest = Digests.chain(digest, history.find(history.newest()).encoded());
        }
        note(machine.rememberedBytes());
        if (++entries % Integer.parseInt(args[1]) == 0) {
          row(machine, entries);
        }
      }
    }
    row(machine, entries);
    System.out.println(outcomes);
  }

  private static List<Resource> owners(ConfigMachine machine, Command.Submit submit) {
    var name = ResourceName.ofTenant(submit.change().ops().getFirst().target().owner());
    try {
      return List.of(machine.resource(Caller.OPERATOR, name));
    } catch (Refusal _) {
      return List.of();
    }
  }

  private static void row(ConfigMachine machine, int entries) throws IOException {
    for (Resource resource : machine.capture().resources()) {
      note(resource);
      if (resource.kind() == Kind.TENANT) {
        for (Kind kind : Kind.values()) {
          if (kind.inTenant()) {
            read(() -> machine.list(Caller.OPERATOR, kind, resource.name(), "port-1", 7));
          }
        }
      } else if (resource.kind() == Kind.SWITCH) {
        read(() -> machine.portsOn(Caller.OPERATOR, resource.name()));
      }
    }
    read(() -> machine.list(Caller.OPERATOR, Kind.SWITCH, "", null, 5));
    read(() -> machine.list(Caller.OPERATOR, Kind.TENANT, "", null, 5));
    System.out.printf("%d %s %016x%n", entries, machine.position(), digest);
    var image = new ByteArrayOutputStream();
    machine.capture().writeTo(image);
    machine.load(new ByteArrayInputStream(image.toByteArray()));
  }

  private static void read(Supplier<?> query) {
    try {
      note(query.get());
    } catch (Refusal refusal) {
      note(refusal.problem());
    }
  }

  private static void note(Object seen) {
    digest = Digests.HASH.hashLongLongToLong(digest, Digests.HASH.hashCharsToLong(seen.toString()));
  }
}
