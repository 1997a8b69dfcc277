package dev.tern.system.model;

import dev.tern.system.model.Intent.Machine;
import java.util.List;
import java.util.stream.Stream;

/**
 * One outcome of a balancer's choice.
 *
 * @param client the address that the balancer sees
 * @param member a port's name
 */
public record Draw(Family family, String tenant, String balancer, String client, String member) {
  /** The labels of all that it could have chosen. */
  List<String> among(Intent view) {
    return drawn(view).map(Machine::label).toList();
  }

  /** Whether the member gets new connections. */
  boolean isOpen(Intent view) {
    return drawn(view).anyMatch(port -> port.name().equals(member));
  }

  private Stream<Machine> drawn(Intent view) {
    return view.all(tenant, "load_balancer")
        .filter(each -> Intent.text(each, "name").equals(balancer))
        .flatMap(each -> view.drawn(family, each).stream());
  }
}
