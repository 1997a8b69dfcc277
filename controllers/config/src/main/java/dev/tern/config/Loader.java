package dev.tern.config;

import dev.tern.model.Kind;
import dev.tern.model.Resource;
import dev.tern.model.ResourceCodec;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Fills an empty store. Records are copied to their tenants as they come, in any order. Then the
 * tenants are indexed side by side, and so are the indexes that span them.
 */
final class Loader implements Records.Sink {
  private static final int RECORDS_AT_ONCE = 100_000;

  private record Held(Claim claim, long owner) {}

  private record Reference(Resource from, Kind kind, int key) {}

  /** What one tenant adds to the indexes that span tenants. */
  private record Shared(List<Resource> resources, List<Held> claims, List<Reference> references) {}

  private final Store store;

  Loader(Store store) {
    this.store = store;
  }

  @Override
  public void accept(byte[] bytes, int start, int length) {
    if (store.directory(Kind.withId(bytes[start])) != null) {
      store.add(ResourceCodec.read(Unpooled.wrappedBuffer(bytes, start, length)));
    } else {
      store.toWrite(Records.tenantAt(bytes, start)).records.add(bytes, start, length);
    }
  }

  void finish() {
    List<Holdings> some = new ArrayList<>();
    int records = 0;
    for (Holdings holdings : store.tenants.all()) {
      some.add(store.toWrite(holdings.key));
      records += holdings.records.size();
      if (records >= RECORDS_AT_ONCE) {
        index(some);
        some.clear();
        records = 0;
      }
    }
    index(some);
  }

  private void index(List<Holdings> tenants) {
    List<Shared> all = tenants.parallelStream().map(Loader::index).toList();
    List.<Runnable>of(
            () -> all.forEach(each -> each.resources.forEach(it -> store.key(it, true))),
            () -> hold(all, unique -> unique.onSwitch),
            () -> hold(all, unique -> !unique.onSwitch),
            () ->
                all.forEach(
                    each ->
                        each.references.forEach(it -> store.refer(it.from, it.kind, it.key, true))))
        .parallelStream()
        .forEach(Runnable::run);
  }

  private void hold(List<Shared> all, Predicate<Unique> wanted) {
    for (Shared shared : all) {
      for (Held held : shared.claims) {
        if (wanted.test(held.claim.unique())) {
          store.hold(held.claim, held.owner);
        }
      }
    }
  }

  private static Shared index(Holdings holdings) {
    Records records = holdings.records;
    records.trim();
    holdings.reserve();
    var shared = new Shared(new ArrayList<>(records.size()), new ArrayList<>(), new ArrayList<>());
    records.forEach(
        row -> {
          shared.resources.add(records.resource(row));
          holdings.index(row, shared.resources.getLast(), true);
        });
    // No row was ever freed, so they count from 0.
    Resources others = (kind, key) -> shared.resources.get(holdings.row(kind, key));
    for (int row = 0; row < records.size(); row++) {
      Resource resource = shared.resources.get(row);
      Schema<?> schema = Schema.of(resource.kind());
      for (Claim claim : schema.claimsOf(resource, others)) {
        if (claim.unique().valueInTenant == null) {
          shared.claims.add(new Held(claim, Store.id(resource)));
        } else {
          holdings.hold(claim, row, true);
        }
      }
      schema.findReferences(
          resource,
          (kind, key) -> {
            if (kind.inTenant()) {
              holdings.refer(resource, kind, key, true);
            } else {
              shared.references.add(new Reference(resource, kind, key));
            }
          });
    }
    return shared;
  }
}
