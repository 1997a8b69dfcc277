package dev.tern.cli.local;

import dev.tern.launcher.ClusterSpec;
import dev.tern.launcher.Role;
import dev.tern.node.Tuning;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that shape a local cluster. One that is left out keeps the value it had. */
final class ShapeOptions {
  static final String SHARED_RULES =
      "Simulated switches hold each rule once for all, and log it by number. For giant tenants.";

  @Option(names = "--switches", paramLabel = "N", description = "Simulated switches (up: 8).")
  @Nullable Integer switches;

  @Option(
      names = "--ovs",
      paramLabel = "N",
      description =
          "Real Open vSwitch instances, joined by Geneve. With it, --switches defaults to 0.")
  @Nullable Integer ovs;

  @Option(names = "--inputs", paramLabel = "N", description = "Input controllers (default: 3).")
  @Nullable Integer inputs;

  @Option(names = "--logical", paramLabel = "N", description = "Logical controllers (default: 3).")
  @Nullable Integer logical;

  @Option(names = "--chassis", paramLabel = "N", description = "Chassis controllers (default: 3).")
  @Nullable Integer chassis;

  @Option(
      names = "--zones",
      paramLabel = "N",
      description = "Put node i of each layer, and switch i, in zone-K, where K is i modulo N.")
  @Nullable Integer zones;

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description = "The first of 400 ports, plus one a switch; 0 finds a free run (up: 8400).")
  @Nullable Integer basePort;

  @Option(
      names = "--tls",
      description = "Use TLS for the API, between controllers and to real switches.")
  boolean tls;

  @Option(
      names = "--partitionable",
      description = "Give each controller a network namespace, for cuts. Needs root.")
  boolean partitionable;

  @Option(
      names = "--switch-logs",
      paramLabel = "FOLDER",
      description = "Where switches log. Under load, keep this off the input controllers' disk.")
  @Nullable Path switchLogs;

  @Option(names = "--shared-rules", description = SHARED_RULES)
  boolean sharedRules;

  @Option(
      names = "--small",
      negatable = true,
      description =
          "JVM settings for the quickest start, or with --no-small for a heavy load (default: by --switches).")
  @Nullable Boolean small;

  @Option(
      names = "--jvm",
      paramLabel = "[ROLE:]OPTION",
      description = "A JVM option, as in --jvm=chassis:-Xmx4g. {name} stands for the node's name.")
  List<String> jvm = new ArrayList<>();

  @Option(names = "--set", paramLabel = "NAME=NUMBER", description = "Tuning for the cluster file.")
  Map<String, Long> tuning = new LinkedHashMap<>();

  static ClusterSpec defaults(int switches, int basePort, boolean partitionable) {
    return new ClusterSpec(
        switches,
        0,
        3,
        3,
        3,
        0,
        basePort,
        false,
        partitionable,
        null,
        false,
        null,
        Map.of(),
        Tuning.DEFAULTS);
  }

  ClusterSpec over(ClusterSpec base) {
    var allTuning = new TreeMap<>(base.tuning().values());
    allTuning.putAll(tuning);
    return new ClusterSpec(
        Objects.requireNonNullElse(switches, base.switches()),
        Objects.requireNonNullElse(ovs, base.ovs()),
        Objects.requireNonNullElse(inputs, base.inputs()),
        Objects.requireNonNullElse(logical, base.logical()),
        Objects.requireNonNullElse(chassis, base.chassis()),
        Objects.requireNonNullElse(zones, base.zones()),
        Objects.requireNonNullElse(basePort, base.basePort()),
        tls || base.tls(),
        partitionable || base.partitionable(),
        switchLogs == null ? base.switchLogs() : switchLogs.toAbsolutePath().normalize().toString(),
        sharedRules || base.sharedRules(),
        small == null ? base.small() : small,
        jvm.isEmpty() ? base.jvmOptions() : jvmOptions(),
        new Tuning(allTuning));
  }

  private Map<Role, List<String>> jvmOptions() {
    var byRole = new EnumMap<Role, List<String>>(Role.class);
    for (String option : jvm) {
      if (!option.matches("((input|logical|chassis):)?-.+")) {
        throw new IllegalArgumentException(
            "--jvm takes an option such as -Xmx4g or chassis:-Xmx4g, not '" + option + "'");
      }
      for (Role role : Role.CONTROLLERS) {
        String own = option.replaceFirst("^" + role + ":", "");
        if (own.startsWith("-")) {
          byRole.computeIfAbsent(role, _ -> new ArrayList<>()).add(own);
        }
      }
    }
    return byRole;
  }
}
