package dev.tern.cli.operate;

import static dev.tern.node.Suggestions.quote;

import dev.tern.node.ClusterFile;
import dev.tern.node.Endpoint;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The {@code --zone} options of {@code tern init}. Either every host has a zone, or none has. */
final class HostZones {
  private final Map<String, String> byHost = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  HostZones(List<String> options) {
    for (String option : options) {
      String[] parts = option.split("=", 2);
      if (parts.length < 2 || parts[1].isBlank()) {
        throw new IllegalArgumentException(
            "--zone takes NAME=HOST,..., as in east=ctl1,ctl2, and not " + quote(option));
      }
      String zone = parts[0].strip();
      for (String host : List.of(parts[1].strip().split("[,\\s]+"))) {
        String other = byHost.put(Endpoint.plainHost(host), zone);
        if (other != null && !other.equals(zone)) {
          throw new IllegalArgumentException(host + " is in both " + other + " and " + zone);
        }
      }
    }
  }

  @Nullable String host(String host) {
    if (!byHost.isEmpty() && !byHost.containsKey(host)) {
      throw new IllegalArgumentException("no --zone names " + host + "; give every host one");
    }
    return byHost.get(host);
  }

  void requireUsedBy(ClusterFile cluster) {
    for (String host : byHost.keySet()) {
      if (cluster.members().stream().noneMatch(node -> node.host().equalsIgnoreCase(host))) {
        throw new IllegalArgumentException("--zone names " + quote(host) + ", which runs no node");
      }
    }
  }
}
