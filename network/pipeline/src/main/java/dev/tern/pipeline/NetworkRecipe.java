package dev.tern.pipeline;

import dev.tern.model.Network;
import dev.tern.universal.UniversalRule;
import java.util.List;
import java.util.stream.Stream;

/** A network has rules only if its MTU is not the default. */
record NetworkRecipe(Network network) implements Recipe {
  @Override
  public List<UniversalRule> spanRules(List<Fact> facts) {
    return mostShared() == 0
        ? List.of()
        : Pipeline.shared(network.tenant(), Stream.of(Dhcp.mtu(network), Sizes.limit(network)));
  }

  @Override
  public int mostShared() {
    return network.mtuOrDefault() == Network.DEFAULT_MTU ? 0 : 2;
  }
}
