package dev.tern.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tern.config.RandomChanges.Shape;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Writes a log of every kind of command over few names: FILE SEED ENTRIES. It has tenants' callers,
 * retries, reused keys, quotas, lagging switches and a clock that lets keys expire.
 */
public final class RandomLog {
  public static void main(String[] args) throws IOException {
    long seed = Long.parseLong(args[1]);
    var random = new SplittableRandom(seed);
    var shape =
        new Shape(2 + random.nextInt(12), 1 + random.nextInt(8), 4 << random.nextInt(6), true);
    var changes = new RandomChanges(seed, shape);
    var sent = new ArrayList<Command>();
    long now = 0;
    try (var out = LogFile.create(args[0])) {
      for (int entry = 0; entry < Integer.parseInt(args[2]); entry++) {
        var commands = new ArrayList<byte[]>();
        for (int count = 1 + random.nextInt(1 << random.nextInt(8)); count > 0; count--) {
          sent.add(
              !sent.isEmpty() && random.nextInt(20) == 0
                  ? sent.get(sent.size() - 1 - random.nextInt(Math.min(sent.size(), 50_000)))
                  : command(random, shape, changes, entry, sent.size()));
          commands.add(sent.getLast().encode());
        }
        LogFile.write(out, now += random.nextInt(1000), commands);
      }
    }
  }

  private static Command command(
      SplittableRandom random, Shape shape, RandomChanges changes, int entry, int number) {
    String tenant = "t" + random.nextInt(shape.tenants());
    String key = random.nextInt(4) == 0 ? null : "k" + (number - random.nextInt(50) / 49);
    Caller.Token token = Caller.Token.of("" + random.nextInt(2 * shape.tenants()));
    int roll = number == 0 ? 99 : random.nextInt(100);
    if (roll < 4) {
      List<Integer> lagging = random.ints(random.nextInt(3), 1, 20).boxed().toList();
      return new Command.Settle(entry - random.nextInt(1 + entry / 4), lagging);
    } else if (roll < 6) {
      return new Command.IssueToken(tenant, token);
    } else if (roll < 7) {
      return new Command.RevokeToken(tenant, token.id());
    } else if (roll < 8) {
      String quota = random.nextInt(3) == 0 ? "" + random.nextInt(30) : "null";
      String op = "{'op':'patch','kind':'tenant','name':'%s','quota':{'ports':%s}}";
      return submit(Caller.OPERATOR, op.formatted(tenant, quota), key);
    } else if (roll < 14) {
      String op =
          "{'op':'put','kind':'port','tenant':'%s','name':'port-%d','subnet':'subnet-%d'%s}"
              .formatted(
                  tenant,
                  random.nextInt(shape.portsPerTenant()),
                  random.nextInt(3),
                  random.nextInt(4) == 0 ? ",'if_revision':0" : "");
      return submit(token, op, key);
    }
    var ops = new ArrayList<>(changes.next().ops());
    while (random.nextInt(10) == 0) {
      ops.addAll(changes.next().ops());
    }
    return new Command.Submit(roll < 18 ? token : Caller.OPERATOR, new Change(ops, key));
  }

  private static Command submit(Caller caller, String op, String key) {
    byte[] body = ("{'ops':[" + op + "]}").replace('\'', '"').getBytes(UTF_8);
    return new Command.Submit(caller, new Change(OperationParser.change(body), key));
  }
}
