package dev.tern.pipeline;

import dev.tern.model.Extent;
import dev.tern.model.ExternalNetwork;
import dev.tern.model.FloatingIp;
import dev.tern.model.LoadBalancer;
import dev.tern.model.Network;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.model.Router;
import dev.tern.model.SecurityGroup;
import dev.tern.model.Subnet;
import dev.tern.model.Switch;
import dev.tern.model.Tenant;
import dev.tern.openflow.Rule;
import dev.tern.pipeline.balancer.Balancing;
import dev.tern.pipeline.core.Asking;
import dev.tern.pipeline.core.Twins;
import dev.tern.universal.SwitchFeature;
import dev.tern.universal.UniversalRule;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The one entry to the pipeline. Both compilers, snapshots and the measure of work know a
 * resource's rules only through its {@link #recipe}. In a valid configuration no two resources
 * yield rules with the same table, priority and match on one switch.
 */
public final class Pipeline {
  /** Those of {@link SwitchFeature#FLOODS}. */
  static final List<Rule> FOR_FLOODS =
      Stream.of(
              Floods.base(), Screening.base(), Resolution.base(), OpenPort.base(), Listener.base())
          .flatMap(List::stream)
          .toList();

  /** The system tenant's rules. {@link BaseRules} says which of them a switch holds. */
  public static final List<UniversalRule> BASE =
      shared(
          Resource.SYSTEM_TENANT,
          Stream.of(
                  AntiSpoofing.base(),
                  AntiSpoofing.base6(),
                  Switching.fromTunnel(),
                  AddressBook.base(),
                  Gateways.base(),
                  Twins.AT_A_PORT.both(forBothFamilies()),
                  Roles.echoRequests(),
                  RemoteAddresses.base(),
                  IcmpErrors.fromOutside(),
                  PortRanges.base(),
                  Comparison.base(),
                  Asking.base(),
                  Dhcp.base(),
                  LinkMessages.base(),
                  GuestServices.base(),
                  SharedAddresses.base(),
                  PairHolders.base(),
                  WaysBack.base(),
                  Sizes.fragmentsKeptTogether(),
                  List.of(Connections.countingWhatLeaves()),
                  Associations.calledInvalid(),
                  WayOut.base(),
                  Translations.base(),
                  PublicPrefixes.base(),
                  Balancing.base(),
                  FOR_FLOODS)
              .flatMap(List::stream));

  public static final Recipe NO_RULES =
      new Recipe() {
        @Override
        public List<UniversalRule> spanRules(List<Fact> facts) {
          return List.of();
        }

        @Override
        public int mostShared() {
          return 0;
        }
      };

  private Pipeline() {}

  /** They are written for IPv4, and get {@link Twins}. */
  private static List<Rule> forBothFamilies() {
    return Stream.of(
            Switching.base(),
            Routing.base(),
            Addressees.base(),
            Connections.base(),
            Roles.base(),
            FirstFragments.base(),
            UnfilteredFragments.base(),
            Guesses.base(),
            Associations.base(),
            IcmpErrors.base(),
            SecurityGroups.base(),
            Migration.base(),
            Sizes.base())
        .flatMap(List::stream)
        .toList();
  }

  /** This switch has no default, so that no kind can be passed over. */
  public static Recipe recipe(Resource resource) {
    return switch (resource) {
      case Port port -> new PortRecipe(port);
      case Subnet subnet -> new SubnetRecipe(subnet);
      case Router router -> new RouterRecipe(router);
      case SecurityGroup group -> new GroupRecipe(group);
      case Network network -> new NetworkRecipe(network);
      case FloatingIp floating -> new FloatingIpRecipe(floating);
      case LoadBalancer balancer -> new LoadBalancerRecipe(balancer);
      case Switch _, Tenant _, ExternalNetwork _ -> NO_RULES;
    };
  }

  static List<UniversalRule> shared(int tenant, Stream<Rule> rules) {
    return rules.<UniversalRule>map(rule -> UniversalRule.shared(tenant, rule)).toList();
  }

  static List<UniversalRule> local(int tenant, Extent.Site site, List<Rule> rules) {
    List<UniversalRule> local = new ArrayList<>(rules.size());
    rules.forEach(rule -> local.add(UniversalRule.local(tenant, site.switchKey(), rule)));
    return local;
  }
}
