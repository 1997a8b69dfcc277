package dev.tern.config.schema;

import dev.tern.config.field.Allocation;
import dev.tern.config.field.Form;
import dev.tern.config.field.ValueType;
import dev.tern.model.Kind;
import dev.tern.model.Port;
import dev.tern.node.FeatureLevel;
import dev.tern.node.Json;
import dev.tern.node.Wire;
import java.util.List;
import tools.jackson.databind.node.ObjectNode;

/** The form of {@link Operation#avoid}, for the kinds that draw on what tenants share. */
public final class Avoided {
  public static final String MEMBER = "avoid";

  /** In one operation. */
  public static final int MOST = 10_000;

  private static final ValueType<List<Integer>> ADDRESSES = ValueType.list(ValueType.IP, MOST);
  private static final ValueType<Integer> OFPORT = ValueType.number(1, Port.Binding.LAST_OFPORT);

  /** A port may draw on both. No host has an address as low as an ofport. */
  private static final ValueType<List<Integer>> OFPORTS_AND_ADDRESSES =
      ValueType.list(
          new ValueType<>(
              node -> (node.isString() ? ValueType.IP : OFPORT).parse().apply(node),
              (json, value) ->
                  (isOfport(value) ? OFPORT : ValueType.IP).print().accept(json, value),
              (out, value) -> Wire.writeVarLong(out, Integer.toUnsignedLong(value)),
              in -> (int) Wire.readVarLong(in),
              Avoided::eitherOfThem,
              value -> isOfport(value) ? FeatureLevel.FIRST : FeatureLevel.STRICT),
          MOST);

  private Avoided() {}

  private static boolean isOfport(int value) {
    return value >= 0 && value <= Port.Binding.LAST_OFPORT;
  }

  private static ObjectNode eitherOfThem(Form form) {
    ObjectNode schema = Json.MAPPER.createObjectNode();
    schema
        .putArray("anyOf")
        .add(OFPORT.describe().apply(form))
        .add(ValueType.IP.describe().apply(form));
    return schema;
  }

  public static boolean goesWith(Operation.Verb verb, Kind kind) {
    return verb != Operation.Verb.DELETE && !Schema.of(kind).shared().isEmpty();
  }

  public static ValueType<List<Integer>> typeFor(Kind kind) {
    return Schema.of(kind).allocatedFrom(Allocation.Pool.OUTSIDE_ADDRESSES).isEmpty()
        ? OFPORTS_AND_ADDRESSES
        : ADDRESSES;
  }
}
