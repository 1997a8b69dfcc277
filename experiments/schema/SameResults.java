package dev.tern.config;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HexFormat;

/** Applies a log below feature level 3 and then at it, and prints digests of all its results: FILE. */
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
        var applied = machine.apply(entry.timeMillis(), entry.commands());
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
        if (++entries % 500 == 0) {
          var image = new ByteArrayOutputStream();
          machine.capture().writeTo(image);
          machine.load(new ByteArrayInputStream(image.toByteArray()));
          System.out.println(HexFormat.of().formatHex(digest.digest(image.toByteArray())));
        }
        if (entries == 3_000) {
          machine.apply(entry.timeMillis(), Arrays.asList(new Command.RaiseLevel(3).encode()));
        }
      }
    }
    System.out.println(commands + " commands, " + refused + " refused");
  }
}
