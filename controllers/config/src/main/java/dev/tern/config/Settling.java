package dev.tern.config;

import dev.tern.config.command.Command;
import dev.tern.config.state.State;
import dev.tern.confirm.tier.Settled;
import dev.tern.model.Resource;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Tells when a {@link Command.Settle} is due, and makes it. For the machine's thread. */
record Settling(State state) {
  boolean isAwaited() {
    return state.numbers.awaitsSettling()
        || state.tombstones.awaitsSettling()
        || state.moves.awaitsSettling()
        || !state.successions.open().isEmpty();
  }

  Command.Settle command(Settled known) {
    var lagging = new TreeSet<>(known.lagging());
    // Old reports may list keys that are gone, which would keep every number unsettled.
    lagging.removeIf(known.away()::own);
    Stream.concat(
            state.store.switches.inOrder().values().stream(), state.tombstones.switches().stream())
        .map(Resource::key)
        .filter(known.away()::own)
        .forEach(lagging::add);
    // A switch that was registered again since may have had its former key in such a shard.
    state.successions.open().stream()
        .filter(each -> each.group() > known.group() && !known.away().isEmpty())
        .forEach(each -> lagging.add(each.heir()));
    return new Command.Settle(known.group(), List.copyOf(lagging), known.confirmed());
  }
}
