package dev.tern.system.model.features;

import static dev.tern.system.model.World.pick;

import dev.tern.system.model.Family;
import dev.tern.system.model.Feature;
import dev.tern.system.model.Packet;
import java.util.List;
import java.util.Optional;

/**
 * An ICMP error that quotes the last packet that an end got. Outside, it may come from a router on
 * the way, which may even have an address that the tenant uses.
 */
final class Errors implements Feature.Move {
  /** A host quotes no more. */
  private static final int LONGEST_QUOTE = 548;

  @Override
  public String name() {
    return "error";
  }

  @Override
  public int weight() {
    return 3;
  }

  @Override
  public Optional<Packet> make(Cue cue) {
    Packet plain = cue.plain();
    Family family = plain.family();
    String own = plain.from().address();
    String source =
        cue.outside()
            ? pick(
                cue.random(), List.of(own, family.farHost(0), family.like(Estates.host("a", 77))))
            : own;
    return cue.heard()
        .filter(quoted -> quoted.length() <= LONGEST_QUOTE)
        .filter(_ -> cue.dialogue().owed().isEmpty())
        .map(
            quoted ->
                plain
                    .between(source, plain.to().address())
                    .with(
                        family instanceof Ipv6 six && cue.random().nextBoolean()
                            ? six.tooBig(quoted)
                            : family.refusal(quoted)));
  }
}
