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
    Thread.ofPlatform().daemon().start(() -> watch(configuration));
    while (true) {
      Thread.sleep(250);
      if (args[1].equals("input-0") && input.ready()) {
        configuration.submit(new Command.Settle(Long.MAX_VALUE, List.of()));
      }
    }
  }

  /** Prints what the log's threads were doing whenever no group was applied for 40 ms. */
  private static void watch(Configuration configuration) {
    long group = 0;
    long since = System.nanoTime();
    String doing = null;
    while (true) {
      java.util.concurrent.locks.LockSupport.parkNanos(2_000_000);
      long millis = (System.nanoTime() - since) / 1_000_000;
      if (configuration.group() != group) {
        if (doing != null) {
          System.out.println("stall " + millis + " ms:" + doing);
        }
        group = configuration.group();
        since = System.nanoTime();
        doing = null;
      } else if (millis > 40 && doing == null) {
        var text = new StringBuilder();
        Thread.getAllStackTraces()
            .forEach(
                (thread, stack) -> {
                  if (thread.getName().matches(".*(FSMCaller|LogManager|raft|snapshot).*")) {
                    java.util.Arrays.stream(stack)
                        .filter(frame -> frame.getClassName().startsWith("dev.tern"))
                        .findFirst()
                        .map(frame -> frame.getFileName().replace("java", frame.getMethodName()))
                        .ifPresent(at -> text.append(" " + at + "/" + stack[0].getMethodName()));
                  }
                });
        doing = text.toString();
      }
    }
  }

  private static Object field(Object owner, String name) throws ReflectiveOperationException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field.get(owner);
  }
}
