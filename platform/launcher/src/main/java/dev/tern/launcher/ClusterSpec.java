package dev.tern.launcher;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tern.node.Tuning;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a local cluster is made of.
 *
 * @param switches how many simulated switches
 * @param ovs how many instances of Open vSwitch, numbered after the simulated switches
 * @param zones how many the nodes and switches are dealt to, or 0 for none
 * @param switchLogs the folder for the switches' logs, or null for one in the cluster's folder
 * @param sharedRules whether simulated switches hold each rule once for all, and log it by number
 * @param small gives controllers the JVM profile that starts quickest, in place of the fastest. If
 *     it is null, the profile follows the number of switches
 * @param jvmOptions options added to the profile's, by role
 * @param tuning the cluster file's tuning
 */
public record ClusterSpec(
    int switches,
    int ovs,
    int inputs,
    int logical,
    int chassis,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int zones,
    int basePort,
    boolean tls,
    boolean partitionable,
    @Nullable String switchLogs,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean sharedRules,
    @Nullable Boolean small,
    Map<Role, List<String>> jvmOptions,
    Tuning tuning) {
  public ClusterSpec {
    if (inputs < 1 || logical < 1 || chassis < 1 || switches < 0) {
      throw new IllegalArgumentException(
          "each layer needs at least one controller, and --switches cannot be negative");
    }
    if (ovs < 0 || ovs > OvsRange.MOST) {
      throw new IllegalArgumentException("--ovs goes from 0 to " + OvsRange.MOST);
    }
    if (zones < 0 || zones > Namespaces.MOST_ZONES) {
      throw new IllegalArgumentException("--zones goes up to " + Namespaces.MOST_ZONES);
    }
    Deployment.requireOdd(inputs);
  }

  /** How many ports the cluster takes, from {@link #basePort} up. */
  public int ports() {
    return Layout.CONTROLLER_PORTS + switches + ovs;
  }

  /** The options of {@code tern up} that cannot change when a cluster is resumed. */
  String fixedOptions() {
    return "--switches %d --inputs %d --logical %d --chassis %d --base-port %d"
            .formatted(switches, inputs, logical, chassis, basePort)
        + (ovs > 0 ? " --ovs " + ovs : "")
        + (zones > 0 ? " --zones " + zones : "")
        + (tls ? " --tls" : "")
        + (partitionable ? " --partitionable" : "")
        + (sharedRules ? " --shared-rules" : "")
        + (switchLogs == null ? "" : " --switch-logs " + switchLogs);
  }

  /** The zone of the node or switch with this number. */
  @Nullable String zoneOf(int number) {
    return zones == 0 ? null : "zone-" + number % zones;
  }

  int count(Role role) {
    return switch (role) {
      case INPUT -> inputs;
      case LOGICAL -> logical;
      case CHASSIS -> chassis;
      case SWITCH -> switches + ovs;
    };
  }

  public ClusterSpec at(int port) {
    return new ClusterSpec(
        switches,
        ovs,
        inputs,
        logical,
        chassis,
        zones,
        port,
        tls,
        partitionable,
        switchLogs,
        sharedRules,
        small,
        jvmOptions,
        tuning);
  }

  public ClusterSpec loggingTo(Path folder) {
    return new ClusterSpec(
        switches,
        ovs,
        inputs,
        logical,
        chassis,
        zones,
        basePort,
        tls,
        partitionable,
        folder.toString(),
        sharedRules,
        small,
        jvmOptions,
        tuning);
  }

  ClusterSpec resized(int newLogical, int newChassis) {
    return new ClusterSpec(
        switches,
        ovs,
        inputs,
        newLogical,
        newChassis,
        zones,
        basePort,
        tls,
        partitionable,
        switchLogs,
        sharedRules,
        small,
        jvmOptions,
        tuning);
  }
}
