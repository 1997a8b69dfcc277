package dev.tern.config.store;

import dev.tern.config.field.Resources;
import dev.tern.config.schema.Claim;
import dev.tern.config.schema.Schema;
import dev.tern.model.Kind;
import dev.tern.model.Resource;
import dev.tern.model.ResourceCodec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Gatherers;

/**
 * Fills an empty store. Records are copied to their tenants as they come, in any order. Then the
 * tenants are indexed side by side, and so are the indexes that span them.
 */
public final class Loader implements Records.Sink {
  private static final int RECORDS_PER_TASK = 2_000;

  /** More would only fight over the counters of code that the JVM is still profiling. */
  private static final int THREADS = 4;

  private static final int TASKS_PER_ROUND = 8;

  private final Store store;
  private final List<Resource> owners = new ArrayList<>();

  /** The last records, which are of one tenant, so that it can get its room at once. */
  private final ByteBuf run = Unpooled.buffer();

  private final IntArrayList lengths = new IntArrayList();
  private int tenant;

  public Loader(Store store) {
    this.store = store;
  }

  @Override
  public void accept(byte[] bytes, int start, int length) {
    if (store.directory(Kind.withId(bytes[start])) != null) {
      owners.add(ResourceCodec.read(Unpooled.wrappedBuffer(bytes, start, length)));
      store.enter(owners.getLast());
      return;
    }
    if (RecordPage.tenantAt(bytes, start) != tenant) {
      endRun();
      tenant = RecordPage.tenantAt(bytes, start);
    }
    run.writeBytes(bytes, start, length);
    lengths.add(length);
  }

  private void endRun() {
    if (!lengths.isEmpty()) {
      Records records = store.toWrite(tenant).records;
      records.reserve(lengths.size(), run.writerIndex());
      for (int i = 0, start = 0; i < lengths.size(); start += lengths.getInt(i++)) {
        var _ = records.add(run.array(), start, lengths.getInt(i));
      }
      run.clear();
      lengths.clear();
    }
  }

  public void finish() {
    endRun();
    CompletableFuture<Void> sorted = CompletableFuture.runAsync(this::sortOwners);
    List<List<TenantResources>> tasks = new ArrayList<>();
    int records = RECORDS_PER_TASK;
    for (TenantResources holdings : store.tenants.all()) {
      if (records >= RECORDS_PER_TASK) {
        tasks.add(new ArrayList<>());
        records = 0;
      }
      tasks.getLast().add(store.toWrite(holdings.key));
      records += holdings.records.size();
    }
    List<Consumer<SharedEntries>> indexes = SharedEntries.writers(store, true);
    List<CompletableFuture<?>> filling = new ArrayList<>();
    Iterator<List<SharedEntries>> rounds =
        tasks.stream()
            .gather(Gatherers.mapConcurrent(THREADS, Loader::index))
            .gather(Gatherers.windowFixed(TASKS_PER_ROUND))
            .iterator();
    while (rounds.hasNext()) {
      List<SharedEntries> all = rounds.next();
      filling.forEach(CompletableFuture::join);
      filling.clear();
      indexes.forEach(index -> filling.add(CompletableFuture.runAsync(() -> all.forEach(index))));
    }
    filling.forEach(CompletableFuture::join);
    sorted.join();
  }

  /** In order, each insertion finds its path in the cache. */
  private void sortOwners() {
    owners.sort(Comparator.comparing(Resource::name));
    owners.forEach(it -> (it.kind() == Kind.SWITCH ? store.switches : store.tenants).sort(it));
  }

  private static SharedEntries index(List<TenantResources> tenants) {
    var shared = new SharedEntries();
    tenants.forEach(holdings -> index(holdings, shared));
    return shared;
  }

  private static void index(TenantResources holdings, SharedEntries shared) {
    holdings.reserve();
    // No row was ever freed, so they count from 0.
    Resource[] resources = new Resource[holdings.records.size()];
    for (int row = 0; row < resources.length; row++) {
      resources[row] = holdings.records.resource(row);
      holdings.index(row, resources[row], true);
    }
    Resources others = (kind, key) -> resources[holdings.row(kind, key)];
    for (int row = 0; row < resources.length; row++) {
      long id = Store.id(resources[row]);
      Schema<?> schema = Schema.of(Store.kindOf(id));
      shared.key(id, holdings.key);
      for (Claim claim : schema.claimsOf(resources[row], others)) {
        if (!shared.claim(id, claim)) {
          holdings.hold(claim, row, true);
        }
      }
      schema.findReferences(
          resources[row],
          (kind, key) -> {
            if (!shared.refer(id, kind, key)) {
              holdings.refer(id, kind, key, true);
            }
          });
    }
  }
}
