package dev.tern.config;

import dev.tern.model.FloatingIp;
import dev.tern.model.Port;
import it.unimi.dsi.fastutil.ints.Int2LongMaps;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Applies a log at feature levels 2 to 8, and prints digests of all its results: FILE FOLDER_FOR_IMAGES. */
public final class SameResults {
  private final MessageDigest digest = MessageDigest.getInstance("SHA-256");
  private final ConfigMachine machine = new ConfigMachine();

  /** What the sample has in it. */
  private final Map<String, Integer> counts = new TreeMap<>();

  private SameResults() throws Exception {}

  public static void main(String[] args) throws Exception {
    new SameResults().run(args[0], java.nio.file.Path.of(args[1]));
  }

  private void run(String file, java.nio.file.Path images) throws Exception {
    machine.takeId(0x1234_5678_9abcL);
    int entries = 0;
    try (var in = LogFile.open(file)) {
      for (LogFile.Entry entry; (entry = LogFile.read(in)) != null; ) {
        long now = entry.timeMillis();
        note(machine.apply(now, entry.commands(), this::note));
        if (++entries % 250 == 0) {
          var image = new ByteArrayOutputStream();
          machine.capture().writeTo(image);
          machine.load(new ByteArrayInputStream(image.toByteArray()));
          java.nio.file.Files.write(images.resolve("after-" + entries), image.toByteArray());
          System.out.println(HexFormat.of().formatHex(digest.digest()));
        }
        switch (entries) {
          case 400, 800, 1_200, 1_600, 2_200, 2_500 ->
              apply(now, new Command.RaiseLevel(machine.levels().current() + 1));
          case 2_000, 3_500 -> machine.startHistory(now, false);
          case 4_400 -> apply(now, new Command.LimitAnswers("small", machine.rememberedBytes() / 12));
          default -> {}
        }
        if (entries > 1_200 && entries % 20 == 0) {
          apply(now, budget());
        }
        if (entries > 400 && entries % 7 == 0) {
          apply(now, someUp(entries));
          long from = Math.max(0, machine.upPorts().next() - 3);
          add(machine.upPorts().from(from, 3));
        }
      }
    }
    System.out.println(counts);
  }

  private void apply(long now, Command command) {
    machine.apply(now, List.of(command.encode()));
  }

  private void note(Cost cost) {
    if (cost != null) {
      add(cost.rules() + " " + (cost.footprint() == null ? 0 : cost.footprint().resources()));
    }
  }

  private void note(ConfigMachine.Applied applied) {
    for (Result result : applied.results()) {
      count("commands", true);
      if (result instanceof Result.Accepted accepted) {
        accepted.resources().forEach(view -> add(view.toJson()));
        add(List.of(accepted.tenants(), accepted.switches()));
      } else if (result instanceof Result.Refused(Problem problem)) {
        add(problem.detail());
        count("refused", true);
        count("without room", problem.status() == 429);
        count("unsettled", problem.status() == 503);
      }
    }
    Group group = applied.group();
    if (group != null) {
      group.changes().forEach(change -> add(change.toJson()));
      group.encoded().forEach(digest::update);
      add(List.of(group.altered(), group.revoking()));
      for (var record : group.records()) {
        if (record instanceof dev.tern.model.ConfigRecord.Put(var resource)) {
          count("floating IPs", resource instanceof FloatingIp);
          count("pairs", resource instanceof Port port && !port.pairs().isEmpty());
          count("migrations", resource instanceof Port port && port.bindings().size() > 1);
        }
      }
    }
  }

  private void add(Object result) {
    digest.update(String.valueOf(result).getBytes());
  }

  private void count(String what, boolean met) {
    counts.merge(what, met ? 1 : 0, Integer::sum);
  }

  /** It has changes counted, and defers none. */
  private static Command budget() {
    var notice = new Budget.Notice("author", false, 0, List.of());
    return new Command.Allow(
        new Budget(
            Long.MAX_VALUE, 1 << 30, 1 << 30, Int2LongMaps.EMPTY_MAP, 0, 1 << 30, false, IntSet.of(), notice));
  }

  private Command someUp(int salt) {
    var seats = new TreeMap<Integer, IntSet>();
    Catalog catalog = machine.catalog();
    for (var node : machine.switches().toList()) {
      seats.put(
          node.key(),
          IntOpenHashSet.toSet(
              catalog
                  .portsOn(node.key())
                  .mapToInt(port -> ((Port) port).binding().seat())
                  .filter(seat -> (seat + salt) % 5 > 0)));
    }
    return new Command.ReportUp(seats);
  }
}
