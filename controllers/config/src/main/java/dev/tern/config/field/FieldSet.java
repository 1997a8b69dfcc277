package dev.tern.config.field;

import static java.util.Objects.requireNonNull;

import dev.tern.model.Kind;
import dev.tern.model.Resource;
import dev.tern.node.FeatureLevel;
import dev.tern.node.Json;
import dev.tern.node.ProtocolException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * The fields of one kind of resource, or of an object inside one, in the order that they are
 * printed. Each has a stored id that is unique in the set and never changes, and a function that
 * gets its value from the saved form, {@code R}. A set is filled while its class is initialised.
 */
public final class FieldSet<R> {
  /** Takes the keys that a resource refers to. */
  public interface References {
    void add(Kind kind, int key);
  }

  /** It has one of the functions. A call through either is dear, so neither wraps the other. */
  private record Shown<R, T>(
      Field<T> field,
      @Nullable Function<R, @Nullable T> plain,
      @Nullable BiFunction<R, Resources, @Nullable T> named) {
    @Nullable T in(R saved, Resources others) {
      return plain != null ? plain.apply(saved) : requireNonNull(named).apply(saved, others);
    }
  }

  /** It finds nothing while its field is found by a claim, or its inner set has no reference. */
  private record Referring<R>(Field<?> field, BiConsumer<R, References> finder) {
    boolean finds() {
      return !field.foundByClaim && (field.inner == null || !field.inner.referring.isEmpty());
    }
  }

  private record Listed<T>(Field<List<T>> field, ValueType<T> item) {
    Fields pack(Fields fields) {
      List<T> items = fields.get(field);
      List<T> packed = items == null ? null : PackedList.of(items, item);
      return packed instanceof PackedList ? fields.with(field, packed) : fields;
    }
  }

  private final List<Field<?>> members = new ArrayList<>();
  private final @Nullable Field<?>[] byId = new Field<?>[Field.IDS];

  /** By rising id. */
  private final List<Shown<R, ?>> shown = new ArrayList<>();

  private final List<Listed<?>> lists = new ArrayList<>();
  private final List<Referring<R>> referring = new ArrayList<>();

  private final ObjectNode demands = Json.MAPPER.createObjectNode();

  private long notes;

  /** A plain value. It is left out where {@code value} gives null. */
  public <T> Field<T> value(
      int id, String name, ValueType<T> type, Function<R, @Nullable T> value) {
    return show(new Shown<>(add(id, name, type), value, null));
  }

  /**
   * Only reads show it. A write may hold it, to no effect, so what was read can be written back.
   */
  <T> Field<T> readOnly(int id, String name, ValueType<T> type) {
    Field<T> field = add(id, name, type);
    field.readOnly = true;
    return field;
  }

  /** One of the {@code Notes}. */
  <T> Field<T> note(int id, String name, ValueType<T> type) {
    Field<T> field = add(id, name, type).since(FeatureLevel.GUESTS);
    notes |= field.bit();
    return field;
  }

  /** The bits of its {@code Notes}. */
  public long notes() {
    return notes;
  }

  /** Says how to change another field. Only a patch may hold it, and it is never saved. */
  <T> Field<T> edit(int id, String name, Field<T> of) {
    Field<T> field = add(id, name, of.type()).since(FeatureLevel.GUESTS).noColumn();
    field.patchOnly = true;
    return field;
  }

  /** The name of a resource, which cannot be deleted meanwhile. It is saved as a key, or none. */
  public Field<String> reference(int id, String name, Kind target, ToIntFunction<R> keyOf) {
    Field<String> field = add(id, name, ValueType.NAME);
    field.target = target;
    refer(
        field,
        (saved, references) -> {
          int key = keyOf.applyAsInt(saved);
          if (key != Resource.NO_KEY) {
            references.add(target, key);
          }
        });
    return show(
        field,
        (saved, others) -> {
          int key = keyOf.applyAsInt(saved);
          return key == Resource.NO_KEY ? null : others.name(target, key);
        });
  }

  /** A list of up to {@code most} references. It is left out where {@code keysOf} gives null. */
  public Field<List<String>> references(
      int id, String name, Kind target, int most, Function<R, @Nullable List<Integer>> keysOf) {
    Field<List<String>> field = add(id, name, ValueType.list(ValueType.NAME, most));
    field.target = target;
    lists.add(new Listed<>(field, ValueType.NAME));
    refer(
        field,
        (saved, references) -> {
          List<Integer> keys = keysOf.apply(saved);
          for (int i = 0; keys != null && i < keys.size(); i++) {
            references.add(target, keys.get(i));
          }
        });
    return show(
        field,
        (saved, others) -> {
          List<Integer> keys = keysOf.apply(saved);
          if (keys == null || keys.size() < 2) {
            return keys == null
                ? null
                : keys.isEmpty() ? List.of() : List.of(others.name(target, keys.get(0)));
          }
          String[] names = new String[keys.size()];
          for (int i = 0; i < names.length; i++) {
            names[i] = others.name(target, keys.get(i));
          }
          return List.of(names);
        });
  }

  public <E> Field<Fields> object(
      int id, String name, FieldSet<E> inner, Function<R, @Nullable E> value) {
    Field<Fields> field = add(id, name, ValueType.object(inner));
    field.inner = inner;
    refer(
        field,
        (saved, references) -> {
          E object = value.apply(saved);
          if (object != null) {
            inner.findReferences(object, references);
          }
        });
    return show(
        field,
        (saved, others) -> {
          E object = value.apply(saved);
          return object == null ? null : inner.of(object, others);
        });
  }

  /**
   * A list of up to {@code most} objects.
   *
   * @param checkEach refuses an object that a caller sends
   * @param checkAll then refuses the whole list
   */
  public <E> Field<List<Fields>> objects(
      int id,
      String name,
      FieldSet<E> inner,
      int most,
      Function<R, List<E>> values,
      Consumer<Fields> checkEach,
      Consumer<List<Fields>> checkAll) {
    ValueType<Fields> item =
        ValueType.object(inner).printedAs(given -> given.only(-1)).checked(checkEach);
    Field<List<Fields>> field = add(id, name, ValueType.list(item, most).checked(checkAll));
    field.inner = inner;
    lists.add(new Listed<>(field, item));
    refer(
        field,
        (saved, references) -> {
          List<E> all = values.apply(saved);
          for (int i = 0; i < all.size(); i++) {
            inner.findReferences(all.get(i), references);
          }
        });
    return show(
        field,
        (saved, others) -> {
          List<E> all = values.apply(saved);
          if (all.isEmpty()) {
            return List.of();
          }
          Fields[] shown = new Fields[all.size()];
          for (int i = 0; i < shown.length; i++) {
            shown[i] = inner.of(all.get(i), others);
          }
          return List.of(shown);
        });
  }

  public List<Field<?>> members() {
    return members;
  }

  Field<?> withId(int id) {
    Field<?> field = byId[id];
    if (field == null) {
      throw new ProtocolException("field " + id + " needs a newer version of Tern");
    }
    return field;
  }

  /** The fields that would save this again. */
  public Fields of(R saved, Resources others) {
    Fields.Builder fields = new Fields.Builder(this, shown.size());
    for (int i = 0; i < shown.size(); i++) {
      Shown<R, ?> each = shown.get(i);
      Object value = each.in(saved, others);
      if (value != null && !(each.field.sparse && ((List<?>) value).isEmpty())) {
        fields.append(each.field, value);
      }
    }
    return fields.build();
  }

  /** One of the fields that would save this again. */
  @SuppressWarnings("unchecked") // show() pairs them.
  public <T> @Nullable T valueOf(Field<T> field, R saved, Resources others) {
    for (int i = 0; i < shown.size(); i++) {
      if (shown.get(i).field == field) {
        return (T) shown.get(i).in(saved, others);
      }
    }
    throw new IllegalArgumentException(field.name() + " is not saved here");
  }

  /** Leaves out those that a {@code Unique} finds. */
  public void findReferences(R saved, References references) {
    for (int i = 0; i < referring.size(); i++) {
      if (referring.get(i).finds()) {
        referring.get(i).finder.accept(saved, references);
      }
    }
  }

  Fields packed(Fields fields) {
    Fields packed = fields;
    for (int i = 0; i < lists.size(); i++) {
      packed = lists.get(i).pack(packed);
    }
    return packed;
  }

  int listEntries(Fields fields) {
    int entries = 0;
    for (Listed<?> listed : lists) {
      List<?> items = fields.get(listed.field);
      entries += items == null ? 0 : items.size();
    }
    return entries;
  }

  /** For the OpenAPI document: the schema, to be filled, that an object with the field must fit. */
  public ObjectNode demandOf(Field<?> field) {
    return demands.withObjectProperty(field.name());
  }

  /** The JSON Schema of an object with these fields. It allows other members. */
  public ObjectNode describe(Form form) {
    ObjectNode schema = Json.MAPPER.createObjectNode().put("type", "object");
    ObjectNode properties = schema.putObject("properties");
    for (Field<?> field : members) {
      if (!field.patchOnly || form == Form.PATCH) {
        properties.set(field.name(), field.describe(form));
      }
      if (field.required && form != Form.PATCH) {
        schema.withArrayProperty("required").add(field.name());
      } else if (field.required) {
        ClearLists.describeRequired(schema, field.name());
      }
    }
    if (form.clears()) {
      ClearLists.describe(properties.putObject(ClearLists.MEMBER), members);
    }
    if (form != Form.SAVED && !demands.isEmpty()) {
      schema.withObjectProperty("dependentSchemas").setAll(demands.deepCopy());
    }
    return schema;
  }

  private <T> Field<T> add(int id, String name, ValueType<T> type) {
    Field<T> field = new Field<>(this, id, name, type);
    Field<?> other = byId[id];
    if (other != null) {
      throw new IllegalStateException(other.name() + " and " + name + " have the same stored id");
    }
    byId[id] = field;
    members.add(field);
    return field;
  }

  private void refer(Field<?> field, BiConsumer<R, References> finder) {
    referring.add(new Referring<>(field, finder));
  }

  private <T> Field<T> show(Field<T> field, BiFunction<R, Resources, @Nullable T> value) {
    return show(new Shown<>(field, null, value));
  }

  private <T> Field<T> show(Shown<R, T> one) {
    shown.add(one);
    shown.sort(Comparator.comparingInt(each -> each.field.id()));
    return one.field;
  }
}
