package dev.tern.config.schema;

import dev.tern.config.change.Resolver;
import dev.tern.config.field.Field;
import dev.tern.config.field.Fields;
import dev.tern.config.store.Draft;
import dev.tern.model.Resource;
import dev.tern.node.FeatureLevel;
import java.util.ArrayList;
import java.util.List;

/** What a change leaves under one name, from which a {@link Schema} builds the resource. */
public record Written(Resolver resolver, Draft draft, int tenant, long revision) {
  public int key() {
    return draft.key;
  }

  String name() {
    return draft.name.name();
  }

  public Fields fields() {
    return draft.fields();
  }

  /** Whether the saved form may have what {@link FeatureLevel#GUESTS} brought. */
  boolean hasGuests() {
    return resolver.level() >= FeatureLevel.GUESTS;
  }

  /** A field that is required, allocated, or has a default. */
  <T> T get(Field<T> field) {
    T byDefault = field.byDefault;
    return byDefault == null ? fields().require(field) : fields().getOr(field, byDefault);
  }

  /** The key of what a reference names, or {@link Resource#NO_KEY}. */
  public int keyOf(Field<String> reference) {
    return resolver.key(draft, reference);
  }

  /** The keys of what a list names, each once. */
  List<Integer> keysOf(Field<List<String>> references) {
    List<Integer> keys = new ArrayList<>(2);
    for (String name : fields().getOr(references, List.of())) {
      int key = resolver.key(draft, references.name(), references, name);
      if (!keys.contains(key)) {
        keys.add(key);
      }
    }
    return List.copyOf(keys);
  }
}
