package dev.tern.config;

import dev.tern.config.command.Answers;
import dev.tern.config.command.Caller;
import dev.tern.config.command.Change;
import dev.tern.config.command.Command;
import dev.tern.config.command.Logged;
import dev.tern.config.numbers.Numbers;
import dev.tern.config.numbers.ReleasedOfports;
import dev.tern.config.schema.Access;
import dev.tern.config.schema.Claim;
import dev.tern.config.schema.Operation;
import dev.tern.config.schema.PortSchema;
import dev.tern.config.state.State;
import dev.tern.config.store.Directory;
import dev.tern.config.store.Records;
import dev.tern.config.store.Store;
import dev.tern.config.store.SwitchHoldings;
import dev.tern.config.store.TenantResources;
import dev.tern.model.Kind;
import dev.tern.model.Port;
import dev.tern.model.Port.Binding;
import dev.tern.model.Switch;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the memory that the next commands will probably need. It changes nothing, and decides
 * nothing, so it may guess wrong.
 *
 * <p>In a large state a change waits for some thirty cache misses, one after the other. The
 * processor overlaps misses that do not depend on each other. So each step here is a short loop
 * over all the commands, and reads only what the step before it has fetched.
 */
final class LookAhead {
  /** So many commands' memory stays in the processor's own cache. */
  private static final int COMMANDS = 8;

  /** Fewer are not worth it. */
  private static final int LEAST_COMMANDS = 4;

  private static final int STEPS = 4;

  /** What one command's first operation is about. */
  private static final class Guess {
    final Operation op;
    final long tenantName;
    final long switchName;
    @Nullable TenantResources holdings;
    @Nullable SwitchHoldings to;
    @Nullable SwitchHoldings from;
    @Nullable Port old;
    int subnet;
    @Nullable Claim ifaceId;

    Guess(Operation op) {
      this.op = op;
      tenantName = Directory.hash(op.target().owner());
      String name = op.fields().get(PortSchema.SWITCH);
      switchName = name == null ? 0 : Directory.hash(name);
    }
  }

  private final State state;
  private final Store store;
  private final Numbers numbers;

  /** Keeps the compiler from dropping the reads. */
  long touched;

  LookAhead(State state) {
    this.state = state;
    store = state.store;
    numbers = state.numbers;
  }

  /** Decodes the commands some at a time, as the caller applies them. */
  Iterable<Logged> through(List<byte[]> commands) {
    return () ->
        new Iterator<>() {
          private final List<Logged> some = new ArrayList<>();
          private int next;

          @Override
          public boolean hasNext() {
            return next < commands.size();
          }

          @Override
          public Logged next() {
            if (next % COMMANDS == 0) {
              some.clear();
              for (int i = next; i < Math.min(commands.size(), next + COMMANDS); i++) {
                some.add(new Logged(commands.get(i)));
              }
              if (some.size() >= LEAST_COMMANDS) {
                over(some);
              }
            }
            return some.get(next++ % COMMANDS);
          }
        };
  }

  private void over(List<Logged> commands) {
    Guess[] guesses = new Guess[commands.size()];
    long[] keys = new long[commands.size()];
    int count = 0;
    for (Logged logged : commands) {
      if (logged.command instanceof Command.Submit(Caller caller, Change change)
          && !change.ops().isEmpty()) {
        Access access = state.tokens.find(caller);
        Answers.Key key = access == null ? null : logged.key(access);
        keys[count] = key == null ? 0 : key.high();
        guesses[count++] = new Guess(change.ops().getFirst());
      }
    }
    for (int i = 0; i < count; i++) {
      touched += state.answers.touch(keys[i]);
    }
    holders(guesses, count);
    ports(guesses, count);
    numbers(guesses, count);
  }

  private void holders(Guess[] guesses, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += store.tenants.touch(guesses[i].tenantName);
      sum += store.switches.touch(guesses[i].switchName);
    }
    for (int i = 0; i < count; i++) {
      guesses[i].holdings = store.tenants.guess(guesses[i].tenantName);
      guesses[i].to = store.switches.guess(guesses[i].switchName);
    }
    for (int step = 0; step < STEPS; step++) {
      for (int i = 0; i < count; i++) {
        TenantResources holdings = guesses[i].holdings;
        SwitchHoldings to = guesses[i].to;
        sum += (holdings == null ? 0 : holdings.touch(step)) + (to == null ? 0 : to.touch(step));
      }
    }
    touched += sum;
  }

  /** The ports as they are, or the keys and ids that new ones will get. */
  private void ports(Guess[] guesses, int count) {
    int firstKey = numbers.lastKey(Kind.PORT);
    int key = firstKey;
    for (int i = 0; i < count; i++) {
      Guess guess = guesses[i];
      TenantResources holdings = guess.holdings;
      if (holdings != null && guess.op.target().kind() == Kind.PORT) {
        String subnet = guess.op.fields().get(PortSchema.SUBNET);
        if (store.find(holdings, Kind.PORT, guess.op.target().name()) instanceof Port old) {
          guess.old = old;
          guess.ifaceId = old.ifaceId() == null ? null : PortSchema.claimOf(old.ifaceId());
        } else if (subnet != null) {
          int subnetRow = holdings.row(Kind.SUBNET, subnet);
          guess.subnet = subnetRow == Records.NONE ? 0 : holdings.records.key(subnetRow);
          guess.ifaceId =
              PortSchema.claimOf(state.identities().ifaceId(++key, state.revision + 1 + i));
        }
      }
    }
    long sum = 0;
    for (int next = firstKey; next != key; next++) {
      sum += store.touch(Kind.PORT, next + 1);
    }
    for (int i = 0; i < count; i++) {
      Guess guess = guesses[i];
      Port old = guess.old;
      sum += guess.ifaceId == null ? 0 : store.touch(guess.ifaceId);
      sum +=
          old == null ? numbers.lastOffsets.touch(guess.subnet) : store.touch(Kind.PORT, old.key());
      if (old != null && old.binding() != null) {
        sum += store.switches.touchKey(old.binding().switchKey());
        sum += state.upPorts.touch(old.binding().switchKey());
      }
      if (guess.to != null) {
        sum += numbers.lastOfports.touch(guess.to.key) + numbers.seats.last.touch(guess.to.key);
      }
    }
    touched += sum;
  }

  /** The switches that ports leave, and the releases of the numbers that they leave or take. */
  private void numbers(Guess[] guesses, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      Binding at = binding(guesses[i]);
      guesses[i].from = at == null ? null : store.switches.guessKey(at.switchKey());
    }
    for (int step = 0; step < STEPS; step++) {
      for (int i = 0; i < count; i++) {
        SwitchHoldings from = guesses[i].from;
        sum += from == null ? 0 : from.touch(step);
      }
    }
    for (int i = 0; i < count; i++) {
      Guess guess = guesses[i];
      Binding at = binding(guess);
      if (at != null && guess.from != null && guess.from.owner instanceof Switch node) {
        sum += touch(node, at.ofport(), at.seat());
      }
      if (guess.to != null && guess.to.owner instanceof Switch node) {
        int ofport = at != null ? at.ofport() : numbers.lastOfports.getOrDefault(node.key(), 0) + 1;
        int seat = Binding.FIRST_SEAT + numbers.seats.last.getOrDefault(node.key(), 0);
        sum += touch(node, ofport, seat);
      }
    }
    touched += sum;
  }

  private long touch(Switch node, int ofport, int seat) {
    long slot = ReleasedOfports.slot(node.datapathId(), 0);
    return numbers.ofports.touch(slot | ofport) + numbers.seats.released.touch(slot | seat);
  }

  private static @Nullable Binding binding(Guess guess) {
    return guess.old == null ? null : guess.old.binding();
  }
}
