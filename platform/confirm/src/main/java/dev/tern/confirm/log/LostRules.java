package dev.tern.confirm.log;

import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/**
 * For each switch whose table is wrong, the stays of the tenants that have lost rules there. A
 * replica that loads after such a tenant has left cannot name it, so the log does. One thread
 * writes, and any may read.
 */
public final class LostRules {
  private final Map<Integer, List<Stay>> bySwitch = new ConcurrentHashMap<>();
  private volatile Object version = new Object();

  /** It is another after each change. */
  public Object version() {
    return version;
  }

  public List<Stay> on(int switchKey) {
    return bySwitch.getOrDefault(switchKey, List.of());
  }

  public Set<Integer> switches() {
    return bySwitch.keySet();
  }

  public Map<Integer, List<Stay>> copy() {
    return new TreeMap<>(bySwitch);
  }

  /** Replaces the record of some switches. An empty list ends one. */
  public void put(Map<Integer, List<Stay>> some) {
    some.forEach((key, stays) -> bySwitch.compute(key, (_, _) -> stays.isEmpty() ? null : stays));
    version = new Object();
  }

  public static void write(ByteBuf out, Map<Integer, List<Stay>> some) {
    Wire.writeList(
        out,
        some.entrySet(),
        (to, each) -> Wire.writeList(to.writeInt(each.getKey()), each.getValue(), Stay::write));
  }

  public static Map<Integer, List<Stay>> read(ByteBuf in) {
    var some = new TreeMap<Integer, List<Stay>>();
    for (int left = Wire.readCount(in); left > 0; left--) {
      some.put(in.readInt(), Wire.readList(in, Stay::read));
    }
    return some;
  }
}
