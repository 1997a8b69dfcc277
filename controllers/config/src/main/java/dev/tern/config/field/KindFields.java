package dev.tern.config.field;

import dev.tern.model.Kind;
import dev.tern.model.Resource;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The fields of a kind of resource. It is a {@link FieldSet} that gives out no field which is saved
 * until its effects are {@linkplain Undeclared#is declared}.
 */
public final class KindFields<R> {
  /**
   * A field with its effects.
   *
   * @param <V> its value in the saved form, where a reference is a key
   * @param saved takes the resource and its notes
   */
  public record Declared<R, V>(
      Field<?> field,
      Dependants dependants,
      Allocation allocation,
      Loss<V> loss,
      BiFunction<R, Fields, @Nullable V> saved) {
    public boolean takesAway(R old, Fields oldNotes, R now, Fields notes) {
      return loss.between(saved.apply(old, oldNotes), saved.apply(now, notes));
    }

    /** Whether a write has changed it in a way that may give access, or needs room. */
    public boolean gives(R old, Fields oldNotes, R now, Fields notes) {
      V was = saved.apply(old, oldNotes);
      V is = saved.apply(now, notes);
      return !field.readOnly && !Objects.equals(was, is) && !loss.givesNothing(was, is);
    }
  }

  /** A field that is {@code V} in the saved form, and {@code T} in the API. */
  public final class Undeclared<V, T> {
    private final Field<T> field;
    private final BiFunction<R, Fields, @Nullable V> saved;

    private Undeclared(Field<T> field, BiFunction<R, Fields, @Nullable V> saved) {
      this.field = field;
      this.saved = saved;
    }

    /** Says what depends on the field, where its value comes from, and what takes access away. */
    public Field<T> is(Dependants dependants, Allocation allocation, Loss<V> loss) {
      declared.add(new Declared<>(field, dependants, allocation, loss, saved));
      return field;
    }
  }

  private final FieldSet<R> set = new FieldSet<>();
  private final List<Declared<R, ?>> declared = new ArrayList<>();

  public FieldSet<R> set() {
    return set;
  }

  public List<Declared<R, ?>> declared() {
    return declared;
  }

  /** See {@link FieldSet#value}. */
  public <T> Undeclared<T, T> value(
      int id, String name, ValueType<T> type, Function<R, @Nullable T> value) {
    return new Undeclared<>(set.value(id, name, type, value), (saved, _) -> value.apply(saved));
  }

  /** See {@link FieldSet#reference}. */
  public Undeclared<Integer, String> reference(
      int id, String name, Kind target, ToIntFunction<R> keyOf) {
    return new Undeclared<>(
        set.reference(id, name, target, keyOf),
        (saved, _) -> keyOf.applyAsInt(saved) == Resource.NO_KEY ? null : keyOf.applyAsInt(saved));
  }

  /** See {@link FieldSet#references}. */
  public Undeclared<List<Integer>, List<String>> references(
      int id, String name, Kind target, int most, Function<R, @Nullable List<Integer>> keysOf) {
    return new Undeclared<>(
        set.references(id, name, target, most, keysOf), (saved, _) -> keysOf.apply(saved));
  }

  public <E> Undeclared<E, Fields> object(
      int id, String name, FieldSet<E> inner, Function<R, @Nullable E> value) {
    return new Undeclared<>(set.object(id, name, inner, value), (saved, _) -> value.apply(saved));
  }

  /** See {@link FieldSet#objects}. */
  public <E> Undeclared<List<E>, List<Fields>> objects(
      int id,
      String name,
      FieldSet<E> inner,
      int most,
      Function<R, List<E>> values,
      Consumer<Fields> checkEach,
      Consumer<List<Fields>> checkAll) {
    return new Undeclared<>(
        set.objects(id, name, inner, most, values, checkEach, checkAll),
        (saved, _) -> values.apply(saved));
  }

  /** One of the {@code Notes}. Nothing can depend on those, and none is allocated. */
  public <T> Field<T> note(int id, String name, ValueType<T> type, Loss<T> loss) {
    Field<T> field = set.note(id, name, type);
    return new Undeclared<T, T>(field, (_, notes) -> notes.get(field))
        .is(Dependants.NONE, Allocation.GIVEN, loss);
  }

  /** See {@link FieldSet#readOnly}. It is not saved. */
  public <T> Field<T> readOnly(int id, String name, ValueType<T> type) {
    return set.readOnly(id, name, type);
  }

  /** See {@link FieldSet#edit}. What it does is judged by the field that it changes. */
  public <T> Field<T> edit(int id, String name, Field<T> of) {
    return set.edit(id, name, of);
  }
}
