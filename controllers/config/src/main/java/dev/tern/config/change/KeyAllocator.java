package dev.tern.config.change;

import dev.tern.config.numbers.Numbers;
import dev.tern.config.schema.Operation;
import dev.tern.config.schema.Schema;
import dev.tern.config.state.State;
import dev.tern.config.store.Draft;
import dev.tern.config.store.Store;
import dev.tern.config.table.SmallMap;
import dev.tern.model.Kind;
import dev.tern.model.Resource;
import java.util.List;

/** Gives the keys of one change's new resources. */
final class KeyAllocator {
  private static final List<Kind> IN_TUNNELS =
      Operation.KINDS.stream().filter(kind -> Schema.of(kind).keys == Schema.Keys.TUNNEL).toList();

  private final Store store;
  private final Numbers numbers;

  /** By the {@link Store#index} of a kind, or of the one whose keys it shares. */
  private final SmallMap lastKeys = new SmallMap();

  KeyAllocator(State state) {
    store = state.store;
    numbers = state.numbers;
  }

  /** Makes the next change carry on from here. */
  void commit() {
    for (int i = 0; i < lastKeys.size(); i++) {
      numbers.gaveOut(Operation.KINDS.get((int) lastKeys.key(i)), lastKeys.value(i));
    }
  }

  void assign(Draft draft) {
    Resource continued = draft.continued();
    if (continued != null) {
      draft.key = continued.key();
    } else if (draft.live) {
      Kind kind = draft.name.kind();
      int index = Store.index(Numbers.keyedAs(kind));
      draft.key =
          numbers.nextKey(
              kind, lastKeys.getOrDefault(index, numbers.lastKey(kind)), key -> isInUse(kind, key));
      lastKeys.put(index, draft.key);
    }
  }

  private boolean isInUse(Kind kind, int key) {
    if (Schema.of(kind).keys == Schema.Keys.OWN) {
      return store.has(kind, key);
    }
    for (Kind each : IN_TUNNELS) {
      if (store.has(each, key)) {
        return true;
      }
    }
    return false;
  }
}
