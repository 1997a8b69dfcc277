package dev.tern.config;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Writes a log of {@link DenseChanges}, with keys and a lagging switch: FILE SEED ENTRIES. */
public final class DenseLog {
  public static void main(String[] args) throws IOException {
    var random = new SplittableRandom(Long.parseLong(args[1]));
    var changes = new DenseChanges(random.nextLong());
    try (var out = LogFile.create(args[0])) {
      for (int entry = 0; entry < Integer.parseInt(args[2]); entry++) {
        var commands = new ArrayList<byte[]>();
        for (int count = 1 + random.nextInt(16); count > 0; count--) {
          var change = new Change(changes.next(), entry + " " + count);
          commands.add(new Command.Submit(Caller.OPERATOR, change).encode());
        }
        if (random.nextInt(4) == 0) {
          List<Integer> lagging = random.ints(random.nextInt(2), 1, 20).boxed().toList();
          commands.add(new Command.Settle(Long.MAX_VALUE, lagging).encode());
        }
        LogFile.write(out, 100L * entry, commands);
      }
    }
  }
}
