package dev.tern.input;

import dev.tern.config.Command;
import dev.tern.node.ClusterFile;
import java.lang.reflect.Field;
import java.nio.file.Path;
import java.util.List;

/**
 * An input controller with no layer below it: CLUSTER_FILE NAME DATA_FOLDER. It records that every
 * switch keeps up, or released port numbers would stay unusable and changes would be refused.
 */
public final class LoneInput {
  public static void main(String[] args) throws Exception {
    dev.tern.daemon.HeapTarget.start();
    var input =
        InputController.start(ClusterFile.read(Path.of(args[0])), args[1], Path.of(args[2]), true);
    var configuration = (Configuration) field(field(input, "monitor"), "configuration");
    while (true) {
      Thread.sleep(250);
      if (args[1].equals("input-0") && input.ready()) {
        configuration.submit(new Command.Settle(Long.MAX_VALUE, List.of()));
      }
    }
  }

  private static Object field(Object owner, String name) throws ReflectiveOperationException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field.get(owner);
  }
}
