package dev.tern.cli.local;

import dev.tern.cli.common.DirOption;
import dev.tern.cli.common.OutputOptions;
import dev.tern.launcher.LocalCluster;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code tern down}. */
@Command(name = "down", description = "Stop the cluster on this machine, and keep its folder.")
public final class DownCommand implements Runnable {
  @Mixin DirOption dir = new DirOption();
  @Mixin OutputOptions output = new OutputOptions();

  @Override
  public void run() {
    int stopped = LocalCluster.open(dir.path()).down();
    output.print(
        Map.of("stopped", stopped),
        out -> out.printf("Stopped %,d process%s.%n", stopped, stopped == 1 ? "" : "es"));
  }
}
