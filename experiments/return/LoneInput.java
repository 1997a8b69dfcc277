package dev.tern.input;

import dev.tern.config.ConfigMachine;
import dev.tern.config.command.Answers;
import dev.tern.config.command.Command;
import dev.tern.config.command.Result;
import dev.tern.config.schema.Access;
import dev.tern.config.state.State;
import dev.tern.node.ClusterFile;
import java.lang.reflect.Field;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/**
 * An input controller with no layer below it: CLUSTER_FILE NAME DATA_FOLDER RATE. It begins with the
 * kept answers of ten minutes at that rate, and records that every switch keeps up.
 */
public final class LoneInput {
  public static void main(String[] args) throws Exception {
    dev.tern.daemon.HeapTarget.start();
    var input =
        InputController.start(ClusterFile.read(Path.of(args[0])), args[1], Path.of(args[2]), true);
    // Its own settler would log every switch as lagging, four times a second.
    Object settler = field(field(input, "monitor"), "settler");
    Field outOfTouch = settler.getClass().getDeclaredField("outOfTouch");
    outOfTouch.setAccessible(true);
    outOfTouch.set(settler, (java.util.function.BooleanSupplier) () -> true);
    var machine = (ConfigMachine) field(input, "machine");
    synchronized (machine) {
      Answers answers = ((State) field(machine, "state")).answers;
      var random = new SplittableRandom(1);
      var answer = new Result.Accepted(1, List.of(), Collections.nCopies(30, 1), List.of());
      for (int second = 0; second < 600; second++) {
        answers.tick(1000L * second, 7);
        for (int i = Integer.parseInt(args[3]); i > 0; i--) {
          var key = new Answers.Key(Access.OPERATOR.key(), random.nextLong(), random.nextLong(), 0);
          answers.answer(Access.OPERATOR, key, List.of(), _ -> answer);
        }
      }
    }
    while (true) {
      Thread.sleep(250);
      if (input.ready()) {
        input.configuration().submit(new Command.Settle(Long.MAX_VALUE, List.of()));
      }
    }
  }

  private static Object field(Object owner, String name) throws ReflectiveOperationException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field.get(owner);
  }
}
