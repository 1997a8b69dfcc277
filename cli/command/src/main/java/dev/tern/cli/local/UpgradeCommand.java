package dev.tern.cli.local;

import dev.tern.cli.common.DirOption;
import dev.tern.cli.common.OutputOptions;
import dev.tern.launcher.Chaos;
import dev.tern.launcher.LocalCluster;
import dev.tern.launcher.Node;
import dev.tern.launcher.Upgrade;
import dev.tern.universal.ChassisRecord;
import dev.tern.universal.TestRules;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tern upgrade}. */
@Command(
    name = "upgrade",
    description = "Move the running cluster on this machine to this release, while changes flow.")
public final class UpgradeCommand implements Runnable {
  @Option(names = "--test-rules", hidden = true)
  TestRules testRules = TestRules.NONE;

  @Mixin DirOption dir = new DirOption();
  @Mixin OutputOptions output = new OutputOptions();

  @Override
  public void run() {
    var cluster = LocalCluster.open(dir.path()).requireUp();
    Upgrade.run(
        cluster,
        new Chaos(cluster, output.err()::println),
        ChassisRecord.RULES_VERSION + testRules.lead,
        testRules.jvmOptions(),
        output.err()::println);
    List<String> names = cluster.controllers().stream().map(Node::name).toList();
    output.print(
        Map.of("controllers", names), out -> out.println("Running: " + String.join(", ", names)));
  }
}
