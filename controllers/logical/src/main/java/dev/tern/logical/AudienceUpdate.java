package dev.tern.logical;

import dev.tern.model.ConfigRecord;
import dev.tern.model.Kind;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.model.Subnet;
import dev.tern.pipeline.Audience;
import dev.tern.pipeline.Pipeline;
import dev.tern.pipeline.Recipe;
import dev.tern.pipeline.Recipe.Source;
import it.unimi.dsi.fastutil.ints.IntAVLTreeSet;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The audiences that one group's records may change in a tenant, as they were before. */
record AudienceUpdate(IntSortedSet networks, List<SortedMap<Integer, Audience.Part>> were) {
  /**
   * Call before the records are stored. Gives null if they can change no audience.
   *
   * @param touched the ids of the resources whose own rules they may change
   */
  static @Nullable AudienceUpdate of(
      TenantState state, long[] touched, List<ConfigRecord> records) {
    if (!state.hasListeners() && !bringsAListener(records)) {
      return null;
    }
    IntSet subnets = new IntOpenHashSet();
    for (long id : touched) {
      addSubnet(state.get(id), subnets);
    }
    IntSortedSet networks = new IntAVLTreeSet();
    boolean spanMayChange = false;
    for (ConfigRecord record : records) {
      Resource now = record instanceof ConfigRecord.Put(Resource resource) ? resource : null;
      addSubnet(now, subnets);
      if (now instanceof Subnet subnet) {
        networks.add(subnet.network());
      }
      spanMayChange |=
          !bindings(state.get(Source.id(record.kind(), record.key()))).equals(bindings(now));
    }
    if (spanMayChange) {
      state.announcers().forEach(id -> addSubnet(state.get(id), subnets));
    }
    for (int key : subnets) {
      if (state.get(Source.id(Kind.SUBNET, key)) instanceof Subnet subnet) {
        networks.add(subnet.network());
      }
    }
    return networks.isEmpty() ? null : new AudienceUpdate(networks, state.audiences(networks));
  }

  private static boolean bringsAListener(List<ConfigRecord> records) {
    for (int i = 0; i < records.size(); i++) {
      if (records.get(i) instanceof ConfigRecord.Put(Resource now) && Audience.has(now)) {
        return true;
      }
    }
    return false;
  }

  private static void addSubnet(@Nullable Resource resource, IntSet subnets) {
    if (resource instanceof Port port && Audience.has(port)) {
      subnets.add(port.subnet());
    }
  }

  private static List<Port.Binding> bindings(@Nullable Resource resource) {
    return resource == null ? List.of() : resource.bindings();
  }

  /** Call once they are stored. Adds each part that differs, as it was and as it is. */
  void compare(TenantState state, List<Recipe> before, List<Recipe> after) {
    List<SortedMap<Integer, Audience.Part>> are = state.audiences(networks);
    for (int i = 0; i < are.size(); i++) {
      var switches = new TreeSet<>(were.get(i).keySet());
      switches.addAll(are.get(i).keySet());
      for (int switchKey : switches) {
        Recipe was = were.get(i).get(switchKey);
        Recipe is = are.get(i).get(switchKey);
        if (!Objects.equals(was, is)) {
          before.add(was == null ? Pipeline.NO_RULES : was);
          after.add(is == null ? Pipeline.NO_RULES : is);
        }
      }
    }
  }
}
