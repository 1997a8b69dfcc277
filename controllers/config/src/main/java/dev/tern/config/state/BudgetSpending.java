package dev.tern.config.state;

import dev.tern.config.command.Budget;
import dev.tern.config.command.Command;
import dev.tern.config.command.FewRules;
import dev.tern.config.command.Footprint;
import dev.tern.config.field.ResourceName;
import dev.tern.config.schema.Operation;
import dev.tern.config.store.RuleEstimate;
import dev.tern.config.store.Store;
import dev.tern.config.table.Section;
import dev.tern.model.Tenant;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongMaps;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Counts large changes against the latest {@link Budget}, and defers those that come when it is
 * used up. A change of any size goes while something is left. Small changes have {@link FewRules
 * accounts of their own}. Until a log has had a budget, nothing is counted or deferred.
 */
public final class BudgetSpending implements Section {
  /** A change that reaches more resources than this is large. It is frozen. */
  static final int FEW_RESOURCES = 100;

  /** Ends a change that must wait for its turn. Nothing of it is applied or remembered. */
  public static final class Deferral extends RuntimeException {
    private static final long serialVersionUID = 1;

    public final long ticket;

    private Deferral(long ticket) {
      super(null, null, false, false);
      this.ticket = ticket;
    }
  }

  private @Nullable Budget budget;
  private long lastNumber;

  /** The footprints that were met since those that the budget accounts for. */
  private final List<Footprint> since = new ArrayList<>();

  private final Int2LongOpenHashMap owed = new Int2LongOpenHashMap();

  /** The accounts of {@link FewRules} that are half full or reserved. */
  private final IntSet watched = new IntOpenHashSet();

  private long owedInAll;
  private long reached;

  public void follow(Budget next) {
    budget = next;
    since.removeIf(footprint -> footprint.number() <= next.seen());
    owed.clear();
    owed.putAll(next.owed());
    owedInAll = next.owedInAll();
    reached = 0;
    watched.clear();
    next.reserved().intStream().filter(FewRules::isAccount).forEach(watched::add);
    owed.keySet().forEach(this::watchIfFilling);
    since.forEach(this::count);
  }

  private void count(Footprint footprint) {
    reached += footprint.resources();
    for (Int2LongMap.Entry at : Int2LongMaps.fastIterable(footprint.bySwitch())) {
      owed.addTo(at.getIntKey(), at.getLongValue());
      owedInAll += FewRules.isAccount(at.getIntKey()) ? 0 : at.getLongValue();
      watchIfFilling(at.getIntKey());
    }
  }

  private void watchIfFilling(int account) {
    if (FewRules.isAccount(account) && budget != null && owed.get(account) >= budget.full() / 2) {
      watched.add(account);
    }
  }

  /** The account of one change. */
  public final class Tab {
    private final Store store;
    private final List<Operation> ops;
    private final boolean hasTicket;
    private final boolean mayWait;
    private int resources;
    private Int2LongMap bySwitch = Int2LongMaps.EMPTY_MAP;

    private @Nullable Footprint footprint;

    public Tab(Store store, List<Operation> ops, long ticket) {
      this.store = store;
      this.ops = ops;
      hasTicket = ticket != 0;
      mayWait = ticket != Command.Resubmit.AT_ONCE;
    }

    /** Call before working on so many resources in all. It may throw a {@link Deferral}. */
    public void reach(int count) {
      if (count > FEW_RESOURCES && budget != null) {
        resources = Math.max(resources, count);
        if (mayWait && (reached >= budget.resources() || (budget.queueing() && !hasTicket))) {
          throw defer(switchesOfTenants());
        }
      }
    }

    /** Every change must count its rules for these accounts. */
    public IntSet watched() {
      return watched;
    }

    /** Call last, with the rules for each account. It may throw a {@link Deferral}. */
    public void write(Int2LongMap rules) {
      if (rules.isEmpty() || budget == null) {
        return;
      }
      bySwitch = rules;
      if (!mayWait) {
        return;
      }
      long inAll = owedInAll;
      for (Int2LongMap.Entry at : Int2LongMaps.fastIterable(rules)) {
        int key = at.getIntKey();
        if (owed.get(key) >= budget.full() || (!hasTicket && budget.reserved().contains(key))) {
          throw defer(rules);
        }
        inAll += FewRules.isAccount(key) ? 0 : at.getLongValue();
      }
      if (inAll > owedInAll && owedInAll >= budget.full() && inAll > budget.mostInAll()) {
        throw defer(rules);
      }
    }

    /** Counts the change, unless it was deferred. Gives null if it is small. */
    public @Nullable Footprint close() {
      if (footprint == null && (resources > 0 || !bySwitch.isEmpty())) {
        Footprint met = new Footprint(++lastNumber, resources, bySwitch);
        since.add(met);
        count(met);
        footprint = met;
      }
      return footprint;
    }

    private Deferral defer(Int2LongMap needs) {
      footprint = new Footprint(++lastNumber, resources, needs);
      return new Deferral(lastNumber);
    }

    private Int2LongMap switchesOfTenants() {
      var switches = new Int2LongOpenHashMap();
      for (String name : ops.stream().map(op -> op.target().owner()).distinct().toList()) {
        if (store.find(ResourceName.ofTenant(name)) instanceof Tenant tenant) {
          store
              .holdings(tenant.key())
              .estimate()
              .forEachSwitch(RuleEstimate.ANY_GROUP, key -> switches.put(key, 0));
        }
      }
      return switches;
    }
  }

  @Override
  public List<Consumer<ByteBuf>> capture() {
    Budget latest = budget;
    long number = lastNumber;
    List<Footprint> footprints = List.copyOf(since);
    return List.of(
        out -> {
          if (latest != null) {
            Wire.writeList(
                out.writeLong(number),
                footprints,
                (to, each) ->
                    Budget.writeRules(
                        to.writeLong(each.number()).writeInt(each.resources()), each.bySwitch()));
            latest.write(out);
          }
        });
  }

  @Override
  public void read(ByteBuf in) {
    if (in.isReadable()) {
      lastNumber = in.readLong();
      List<Footprint> footprints =
          Wire.readList(
              in, from -> new Footprint(from.readLong(), from.readInt(), Budget.readRules(from)));
      follow(Budget.read(in));
      since.addAll(footprints);
      footprints.forEach(this::count);
    }
  }
}
