package dev.tern.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.node.KnownBug;
import dev.tern.node.KnownBugs;
import org.junit.jupiter.api.Test;

class DhcpTest {
  @Test
  @KnownBug("resolved-loses-its-tenants-names")
  void aLeaseWithNamesListsNoServerThatLacksThem() {
    var saved = new Saved();
    saved.accept(Saved.putSwitches(1));
    saved.accept(
        """
        [{'op':'put','kind':'tenant','name':'t'},
         {'op':'put','kind':'network','tenant':'t','name':'n'},
         {'op':'put','kind':'subnet','tenant':'t','name':'s','network':'n','cidr':'10.0.0.0/24',
          'dns_domain':'t.test','service_ip':'192.0.2.254'},
         {'op':'put','kind':'port','tenant':'t','name':'a','subnet':'s','switch':'hv-0'}]""");
    var before = PlainCompiler.compile(saved.resourcesOf("t")).rules();
    saved.accept(
        "[{'op':'patch','kind':'subnet','tenant':'t','name':'s','dns_servers':['192.0.2.53']}]");
    var after = PlainCompiler.compile(saved.resourcesOf("t")).rules();
    KnownBugs.demand(() -> assertThat(after).hasSameElementsAs(before));
  }
}
