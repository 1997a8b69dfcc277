package dev.tern.config.store;

import dev.tern.config.schema.Schema;
import dev.tern.model.Resource;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Takes all that a tenant owns out of a store. Its own indexes go in one piece. Every other change
 * waits meanwhile, so for a large tenant several threads share the rest.
 */
public final class TenantRemoval {
  static final int RESOURCES_PER_TASK = 2_000;

  private TenantRemoval() {}

  /** Does what {@link Store#remove} of each would. They must be all that the tenant owns. */
  public static void remove(Store store, int tenant, List<Draft> owned) {
    if (owned.size() > RESOURCES_PER_TASK) {
      removeSideBySide(store, owned);
    } else {
      SharedEntries entries = entriesOf(owned, store);
      SharedEntries.writers(store, false).forEach(writer -> writer.accept(entries));
    }
    store.dropHoldings(tenant);
  }

  private static void removeSideBySide(Store store, List<Draft> owned) {
    List<List<Draft>> tasks =
        IntStream.iterate(0, from -> from < owned.size(), from -> from + RESOURCES_PER_TASK)
            .mapToObj(
                from -> owned.subList(from, Math.min(owned.size(), from + RESOURCES_PER_TASK)))
            .toList();
    List<SharedEntries> entries =
        tasks.parallelStream().map(some -> entriesOf(some, store)).toList();
    SharedEntries.writers(store, false).parallelStream().forEach(entries::forEach);
  }

  private static SharedEntries entriesOf(List<Draft> drafts, Store store) {
    var entries = new SharedEntries();
    for (Draft draft : drafts) {
      Resource resource = Objects.requireNonNull(draft.before);
      long id = Store.id(resource);
      entries.key(id, resource.tenant());
      store.claimsOf(resource).forEach(claim -> entries.claim(id, claim));
      Schema.of(resource.kind())
          .findReferences(resource, (kind, key) -> entries.refer(id, kind, key));
    }
    return entries;
  }
}
