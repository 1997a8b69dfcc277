package dev.tern.config.field;

import static dev.tern.config.field.Refusal.invalid;

import dev.tern.node.FeatureLevel;
import dev.tern.node.Suggestions;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;

/**
 * An immutable JSON object with checked, typed members. A field is set, left out, or <em>cleared
 * </em>: written as null, which a patch tells apart from left out. The fields are all of one {@link
 * FieldSet}, and those of any other count as left out.
 */
public final class Fields {
  public static final Fields EMPTY = new Fields(null, 0, 0, new Object[0]);

  /** May be null if no field is set or cleared. */
  private final @Nullable FieldSet<?> of;

  private final long set;
  private final long cleared;

  /** The values of the set fields, by rising id. */
  private final Object[] values;

  private Fields(@Nullable FieldSet<?> of, long set, long cleared, Object[] values) {
    this.of = of;
    this.set = set;
    this.cleared = cleared;
    this.values = values;
  }

  /** Collects fields, which must come in the order of their ids. */
  static final class Builder {
    private final @Nullable FieldSet<?> of;
    private final Object[] values;
    private long set;

    Builder(@Nullable FieldSet<?> of, int most) {
      this.of = of;
      values = new Object[most];
    }

    /** The value must be of the field's type. */
    void append(Field<?> field, Object value) {
      values[Long.bitCount(set)] = value;
      set |= field.bit();
    }

    Fields build() {
      int count = Long.bitCount(set);
      return new Fields(of, set, 0, count == values.length ? values : Arrays.copyOf(values, count));
    }
  }

  /** Reads an object that has only these members, besides {@code others} which the caller reads. */
  public static Fields parse(JsonNode node, List<Field<?>> members, List<String> others) {
    if (!node.isObject()) {
      throw ValueType.mismatch("an object", node);
    }
    Fields fields = EMPTY;
    for (Map.Entry<String, JsonNode> property : node.properties()) {
      if (!others.contains(property.getKey())) {
        fields = fields.withParsed(member(property.getKey(), members, others), property.getValue());
      }
    }
    return fields;
  }

  public static Fields decode(ByteBuf in, FieldSet<?> of) {
    long header = Wire.readVarLong(in);
    long set = header >>> 1;
    long cleared = (header & 1) == 0 ? 0 : Wire.readVarLong(in);
    Object[] values = new Object[Long.bitCount(set)];
    long rest = set;
    for (int i = 0; i < values.length; i++, rest &= rest - 1) {
      values[i] = of.withId(Long.numberOfTrailingZeros(rest)).type().decode().apply(in);
    }
    return new Fields(of, set, cleared, values);
  }

  public void encode(ByteBuf out) {
    encode(out, set, cleared);
  }

  private void encode(ByteBuf out, long some, long clearing) {
    Wire.writeVarLong(out, some << 1 | (clearing == 0 ? 0 : 1));
    if (clearing != 0) {
      Wire.writeVarLong(out, clearing);
    }
    for (long rest = some; rest != 0; rest &= rest - 1) {
      encode(out, lowest(rest), values[Long.bitCount(set & (Long.lowestOneBit(rest) - 1))]);
    }
  }

  public void writeProperties(JsonGenerator json, List<Field<?>> members) {
    for (Field<?> field : members) {
      if (clears(field)) {
        json.writeNullProperty(field.name());
      } else if (mentions(field)) {
        print(json.writeName(field.printedName), field);
      }
    }
  }

  @SuppressWarnings("unchecked")
  public // with() is the only way in.
  <T> @Nullable T get(Field<T> field) {
    return (set & bitOf(field)) == 0 ? null : (T) values[indexOf(field)];
  }

  public <T> T getOr(Field<T> field, T fallback) {
    return Objects.requireNonNullElse(get(field), fallback);
  }

  public <T> T require(Field<T> field) {
    T value = get(field);
    if (value == null) {
      throw invalid("is required").in(field);
    }
    return value;
  }

  public boolean clears(Field<?> field) {
    return (cleared & bitOf(field)) != 0;
  }

  public boolean mentions(Field<?> field) {
    return ((set | cleared) & bitOf(field)) != 0;
  }

  /** The {@link FeatureLevel} that it takes to say this of the field. */
  public <T> int levelOf(Field<T> field) {
    T value = get(field);
    if (value != null) {
      return Math.max(field.level(), field.type().level().applyAsInt(value));
    }
    return clears(field) ? field.level() : FeatureLevel.FIRST;
  }

  public boolean sameIn(Fields other, Field<?> field) {
    return Objects.equals(get(field), other.get(field));
  }

  /** Sets the field, or leaves it out if the value is null. */
  public <T> Fields with(Field<T> field, @Nullable T value) {
    boolean had = (set & field.bit()) != 0;
    if (value == null && !mentions(field)) {
      return this;
    }
    if (of != null && of != field.set) {
      throw new IllegalArgumentException(field.name() + " belongs to another object");
    }
    int index = indexOf(field);
    int after = values.length - index - (had ? 1 : 0);
    Object[] next = Arrays.copyOf(values, index + (value == null ? 0 : 1) + after);
    System.arraycopy(values, values.length - after, next, next.length - after, after);
    if (value != null) {
      next[index] = value;
    }
    return new Fields(
        field.set,
        value == null ? set & ~field.bit() : set | field.bit(),
        cleared & ~field.bit(),
        next);
  }

  /** Takes the field from {@code earlier} if it is not set here. */
  public <T> Fields orFrom(Fields earlier, Field<T> field) {
    return get(field) == null ? with(field, earlier.get(field)) : this;
  }

  public boolean isEmpty() {
    return (set | cleared) == 0;
  }

  /** The fields that are set and have one of these bits. */
  public Fields only(long bits) {
    if ((set & bits) == 0) {
      return EMPTY;
    }
    Builder some = new Builder(of, values.length);
    for (long rest = set & bits; rest != 0; rest &= rest - 1) {
      some.append(lowest(rest), values[Long.bitCount(set & (Long.lowestOneBit(rest) - 1))]);
    }
    return some.build();
  }

  /** Equal fields, in which long lists take little memory. */
  public Fields packed() {
    return of == null ? this : of.packed(this);
  }

  /** The entries of all its lists. */
  public int listEntries() {
    return of == null ? 0 : of.listEntries(this);
  }

  /** Applies a JSON merge patch. The result has no cleared field. */
  public Fields patched(Fields patch) {
    return set == 0 && patch.isFlat() ? patch : overlaid(patch, true);
  }

  /** Encodes what {@link #withChanges} needs to make {@code target} out of this. */
  public void encodeChangesTo(Fields target, ByteBuf out) {
    long changed = target.set & ~set;
    for (long both = target.set & set; both != 0; both &= both - 1) {
      long bit = Long.lowestOneBit(both);
      changed |= Objects.equals(target.at(bit), at(bit)) ? 0 : bit;
    }
    target.encode(out, changed, set & ~target.set);
  }

  /** These fields, and a null for each that only the others have. */
  public Fields inPlaceOf(Fields others) {
    return new Fields(of == null ? others.of : of, set, others.set & ~set, values);
  }

  public Fields withChanges(Fields changes) {
    return overlaid(changes, false);
  }

  private boolean isFlat() {
    for (Object value : values) {
      if (value instanceof Fields || value instanceof Labels) {
        return false;
      }
    }
    return cleared == 0;
  }

  private Fields overlaid(Fields top, boolean deep) {
    long kept = (set | top.set) & ~top.cleared;
    Object[] merged = new Object[Long.bitCount(kept)];
    long rest = kept;
    for (int i = 0; i < merged.length; i++, rest &= rest - 1) {
      Object below = at(Long.lowestOneBit(rest));
      Object above = top.at(Long.lowestOneBit(rest));
      merged[i] =
          deep && above instanceof Fields nested
              ? (below instanceof Fields base ? base : EMPTY).patched(nested)
              : deep && above instanceof Labels labels
                  ? (below instanceof Labels base ? base : Labels.NONE).patched(labels)
                  : Objects.requireNonNullElse(above, below);
    }
    return new Fields(of == null ? top.of : of, kept, 0, merged);
  }

  private @Nullable Object at(long bit) {
    return (set & bit) == 0 ? null : values[Long.bitCount(set & (bit - 1))];
  }

  private Field<?> lowest(long bits) {
    return Objects.requireNonNull(of).withId(Long.numberOfTrailingZeros(bits));
  }

  private long bitOf(Field<?> field) {
    return field.set == of ? field.bit() : 0;
  }

  private static Field<?> member(String name, List<Field<?>> members, List<String> others) {
    for (Field<?> field : members) {
      if (field.name().equals(name)) {
        return field;
      }
    }
    List<String> known = Stream.concat(members.stream().map(Field::name), others.stream()).toList();
    String quoted = Suggestions.quote(name);
    throw invalid("is not a field here" + Suggestions.choices(name, known))
        .in(quoted.substring(1, quoted.length() - 1));
  }

  private int indexOf(Field<?> field) {
    return Long.bitCount(set & (field.bit() - 1));
  }

  private <T> Fields withParsed(Field<T> field, JsonNode node) {
    try {
      return node.isNull()
          ? new Fields(field.set, set, cleared | field.bit(), values)
          : with(field, field.type().parse().apply(node));
    } catch (Refusal refusal) {
      throw refusal.in(field);
    }
  }

  @SuppressWarnings("unchecked") // It is that field's value.
  private static <T> void encode(ByteBuf out, Field<T> field, Object value) {
    field.type().encode().accept(out, (T) value);
  }

  private <T> void print(JsonGenerator json, Field<T> field) {
    field.type().print().accept(json, require(field));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Fields that
        && set == that.set
        && cleared == that.cleared
        && Arrays.equals(values, that.values);
  }

  @Override
  public int hashCode() {
    return 31 * Long.hashCode(set) + Arrays.hashCode(values);
  }

  @Override
  public String toString() {
    return Arrays.toString(values);
  }
}
