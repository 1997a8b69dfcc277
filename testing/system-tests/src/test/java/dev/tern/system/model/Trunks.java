package dev.tern.system.model;

import dev.tern.system.Fabric.Frame;
import dev.tern.system.Fabric.Plug;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalInt;

/** The uplinks that carry VLANs. To the rest of the model, each VLAN is an interface. */
public final class Trunks {
  public static final String PHYSICAL_NETWORK = "rack";

  private static final int MACS = 12;
  private static final int TAG = 4;
  private static final char TAGGED = 0x8100;

  private final Map<String, Plug> bySwitch = new HashMap<>();

  void add(Plug trunk) {
    bySwitch.put(trunk.switchName(), trunk);
  }

  public Plug plug(String switchName, int vlan) {
    return new Plug(switchName, bySwitch.get(switchName).device() + "." + vlan);
  }

  public static OptionalInt vlanOf(Plug plug) {
    int dot = plug.device().indexOf('.');
    return dot < 0
        ? OptionalInt.empty()
        : OptionalInt.of(Integer.parseInt(plug.device().substring(dot + 1)));
  }

  Frame tagged(Frame frame) {
    OptionalInt vlan = vlanOf(frame.plug());
    if (vlan.isEmpty()) {
      return frame;
    }
    byte[] bytes = frame.bytes();
    var out = ByteBuffer.allocate(bytes.length + TAG).put(bytes, 0, MACS);
    out.putChar(TAGGED).putChar((char) vlan.getAsInt()).put(bytes, MACS, bytes.length - MACS);
    return new Frame(bySwitch.get(frame.plug().switchName()), out.array());
  }

  /** A frame with no tag stays on the trunk itself, where nothing accounts for it. */
  Frame untagged(Frame frame) {
    byte[] bytes = frame.bytes();
    ByteBuffer in = ByteBuffer.wrap(bytes);
    if (!bySwitch.containsValue(frame.plug()) || in.getChar(MACS) != TAGGED) {
      return frame;
    }
    var out = ByteBuffer.allocate(bytes.length - TAG).put(bytes, 0, MACS);
    out.put(bytes, MACS + TAG, bytes.length - MACS - TAG);
    return new Frame(plug(frame.plug().switchName(), in.getChar(MACS + 2)), out.array());
  }
}
