package dev.tern.pipeline;

import dev.tern.model.FloatingIp;
import dev.tern.model.Kind;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.universal.UniversalRule;
import java.util.List;

/** A floating IP has rules only on its gateway, and only while it has a port. */
record FloatingIpRecipe(FloatingIp floating) implements Recipe {
  @Override
  public List<Source> reads() {
    return floating.port() == Resource.NO_KEY
        ? List.of()
        : List.of(new Source(Kind.PORT, floating.port()));
  }

  @Override
  public List<Site> sites() {
    return floating.bindings().stream()
        .map(at -> new Site(at.switchKey(), List.of(), false))
        .toList();
  }

  @Override
  public List<UniversalRule> spanRules(List<Fact> facts) {
    return List.of();
  }

  @Override
  public List<UniversalRule> localRules(Site site, List<Fact> facts) {
    Port.Binding at = floating.bindings().getFirst();
    var port = (PortRecipe.Address) facts.getFirst();
    var subnet = (SubnetRecipe.Segment) facts.getLast();
    return Pipeline.local(
        floating.tenant(), site, WayOut.floating(floating, at, port.ip(), subnet));
  }

  @Override
  public int mostShared() {
    return 0;
  }

  @Override
  public int mostLocal() {
    return floating.outsideAddress().firstRange() == null ? 8 : 9;
  }
}
