package dev.tern.config;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;

/** Applies a log at feature levels 2 to 5, and prints digests of all its results: FILE. */
public final class SameResults {
  public static void main(String[] args) throws Exception {
    var digest = MessageDigest.getInstance("SHA-256");
    var machine = new ConfigMachine();
    machine.takeId(0x1234_5678_9abcL);
    int entries = 0;
    long commands = 0;
    long refused = 0;
    try (var in = LogFile.open(args[0])) {
      for (LogFile.Entry entry; (entry = LogFile.read(in)) != null; ) {
        for (var part : cutBeforeDeletes(entry.commands())) {
          if (deletesWhatIsInUse(machine, part.getFirst())) {
            continue;
          }
          var applied = machine.apply(entry.timeMillis(), part);
          for (Result result : applied.results()) {
            commands++;
            if (result instanceof Result.Accepted accepted) {
              accepted.resources().forEach(view -> digest.update(view.toJson().getBytes()));
            } else if (result instanceof Result.Refused(Problem problem)) {
              digest.update(problem.detail().getBytes());
              refused++;
            }
          }
          if (applied.group() != null) {
            applied.group().changes().forEach(change -> digest.update(change.toJson().getBytes()));
            applied.group().encoded().forEach(digest::update);
          }
        }
        if (++entries % 500 == 0) {
          var image = new ByteArrayOutputStream();
          machine.capture().writeTo(image);
          machine.load(new ByteArrayInputStream(image.toByteArray()));
          System.out.println(HexFormat.of().formatHex(digest.digest(image.toByteArray())));
        }
        if (entries == 750 || entries == 1_500 || entries == 2_000) {
          var raise = new Command.RaiseLevel(machine.levels().current() + 1);
          machine.apply(entry.timeMillis(), Arrays.asList(raise.encode()));
        }
        if (entries > 750 && entries % 7 == 0) {
          machine.apply(entry.timeMillis(), Arrays.asList(someUp(machine, entries).encode()));
          long from = Math.max(0, machine.upPorts().next() - 3);
          digest.update(String.valueOf(machine.upPorts().from(from, 3)).getBytes());
        }
      }
    }
    System.out.println(commands + " commands, " + refused + " refused");
  }

  private static List<List<byte[]>> cutBeforeDeletes(List<byte[]> commands) {
    var parts = new ArrayList<List<byte[]>>();
    for (byte[] command : commands) {
      if (parts.isEmpty() || deletesAmongOthers(command)) {
        parts.add(new ArrayList<>());
      }
      parts.getLast().add(command);
    }
    return parts;
  }

  private static boolean deletesAmongOthers(byte[] command) {
    return Command.decode(command) instanceof Command.Submit(Caller _, Change change)
        && change.ops().size() > 1
        && change.ops().stream().anyMatch(op -> op.verb() == Operation.Verb.DELETE);
  }

  /** Such changes are left out, since some of them stop release 0.4.0. */
  private static boolean deletesWhatIsInUse(ConfigMachine machine, byte[] command) {
    try {
      if (deletesAmongOthers(command)) {
        var submit = (Command.Submit) Command.decode(command);
        machine.dryRun(submit.caller(), submit.change().ops(), null);
      }
      return false;
    } catch (Refusal refusal) {
      return refusal.problem().code() == Problem.Code.IN_USE;
    } catch (NullPointerException fatal) {
      return true;
    }
  }

  private static Command someUp(ConfigMachine machine, int salt) {
    var seats = new java.util.TreeMap<Integer, it.unimi.dsi.fastutil.ints.IntSet>();
    Catalog catalog = machine.catalog();
    for (var node : machine.switches().toList()) {
      seats.put(
          node.key(),
          it.unimi.dsi.fastutil.ints.IntOpenHashSet.toSet(
              catalog
                  .portsOn(node.key())
                  .mapToInt(port -> ((dev.tern.model.Port) port).binding().seat())
                  .filter(seat -> (seat + salt) % 5 > 0)));
    }
    return new Command.ReportUp(seats);
  }
}
