package dev.tern.universal;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A bridge's {@code datapath_type}, as the number that its agent leaves in the cookie of {@link
 * InterfaceMap#PULSE}.
 */
public final class DatapathType {
  public static final int UNKNOWN = 0;

  private static final List<String> NAMES = List.of("system", "netdev");

  private DatapathType() {}

  public static int of(String name) {
    return NAMES.indexOf(name) + 1;
  }

  public static @Nullable String name(int type) {
    return type > UNKNOWN && type <= NAMES.size() ? NAMES.get(type - 1) : null;
  }
}
