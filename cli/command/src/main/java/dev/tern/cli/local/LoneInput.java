package dev.tern.cli.local;

import dev.tern.config.command.Command;
import dev.tern.daemon.HeapTarget;
import dev.tern.input.InputController;
import dev.tern.node.ClusterFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * An input controller for {@code tern bench --scenario inputs}. With no layer below it, no number
 * would ever be free again, so it records that every switch keeps up. It must also link against the
 * jars of the last release, for {@code --release}.
 */
final class LoneInput {
  private static final Duration SETTLE_EVERY = Duration.ofMillis(250);

  private LoneInput() {}

  /** Takes the arguments of {@code tern input}. */
  static void main(String[] args) throws InterruptedException {
    List<String> words = List.of(args);
    String name = after("--name", words);
    HeapTarget.start();
    ClusterFile cluster = ClusterFile.read(Path.of(after("--cluster", words)));
    var input = InputController.start(cluster, name, Path.of(after("--data", words)), true);
    while (true) {
      Thread.sleep(SETTLE_EVERY);
      if (name.equals(cluster.inputs().getFirst().name()) && input.ready()) {
        var _ = input.configuration().submit(new Command.Settle(Long.MAX_VALUE, List.of()));
      }
    }
  }

  private static String after(String option, List<String> words) {
    return words.get(words.indexOf(option) + 1);
  }
}
