package dev.tern.config.numbers;

import static dev.tern.model.Port.TENURES_IN_A_ROUND;

import dev.tern.config.store.Store;
import dev.tern.config.table.Section;
import dev.tern.model.Kind;
import dev.tern.model.Port;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/** By tenant, the {@link Port#tenure} that was given out last. */
public record Tenures(Cursors last) implements Section {
  /** The numbers end a few rounds later. A large change may use those. */
  private static final int ROUNDS = 32_000;

  /** More would leave so little of a round that they were rewritten time and again. */
  private static final int MOST_RENEWED = TENURES_IN_A_ROUND / 8 * 7;

  /** Those that have used up their first round. */
  public List<Integer> pastTheFirstRound() {
    return last.inOrder().keySet().stream()
        .filter(tenant -> last.getOrDefault(tenant, 0) >= TENURES_IN_A_ROUND)
        .toList();
  }

  /**
   * Returns the tenant's ports that have tenures, with the first of a new round, in their order.
   */
  public List<Port> renew(Store store, int tenant) {
    List<Port> holders =
        store
            .after(tenant, Kind.PORT, "")
            .map(Port.class::cast)
            .filter(port -> port.tenure() != 0)
            .sorted(Comparator.comparingInt(Port::tenure))
            .toList();
    if (holders.size() > MOST_RENEWED) {
      return List.of();
    }
    int tenure =
        (last.getOrDefault(tenant, 0) / TENURES_IN_A_ROUND % ROUNDS + 1) * TENURES_IN_A_ROUND;
    List<Port> renewed = new ArrayList<>(holders.size());
    for (Port holder : holders) {
      renewed.add(holder.withTenure(++tenure));
    }
    last.put(tenant, tenure);
    return renewed;
  }

  Tenures copy() {
    return new Tenures(last.copy());
  }

  @Override
  public List<Consumer<ByteBuf>> capture() {
    return last.isEmpty() ? List.of() : List.of(last.copy()::write);
  }

  @Override
  public void read(ByteBuf in) {
    last.read(in);
  }
}
