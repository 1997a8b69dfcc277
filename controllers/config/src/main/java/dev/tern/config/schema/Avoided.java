package dev.tern.config.schema;

import dev.tern.config.field.Allocation;
import dev.tern.config.field.ValueType;
import dev.tern.model.Kind;
import dev.tern.model.Port;
import java.util.List;

/** The form of {@link Operation#avoid}, for the kinds that draw on what tenants share. */
public final class Avoided {
  public static final String MEMBER = "avoid";

  /** In one operation. */
  public static final int MOST = 10_000;

  private static final ValueType<List<Integer>> ADDRESSES = ValueType.list(ValueType.IP, MOST);
  private static final ValueType<List<Integer>> OFPORTS =
      ValueType.list(ValueType.number(1, Port.Binding.LAST_OFPORT), MOST);

  private Avoided() {}

  public static boolean goesWith(Operation.Verb verb, Kind kind) {
    return verb != Operation.Verb.DELETE && !Schema.of(kind).shared().isEmpty();
  }

  public static ValueType<List<Integer>> typeFor(Kind kind) {
    return Schema.of(kind).allocatedFrom(Allocation.Pool.OUTSIDE_ADDRESSES).isEmpty()
        ? OFPORTS
        : ADDRESSES;
  }
}
